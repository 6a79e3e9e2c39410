#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

ClusterKey rename_key(ClusterKey key, const std::string& name) {
  key.name = name;
  return key;
}

class IdentityTest : public SimulationTest {
 protected:
  IdentityTest() {
    server = &add_server({.credentials = Credentials({gateway_key, next_gateway_key, analytics_key, key})});
    const auto respond_with_identity = [this](ServerCall call) {
      ++execution_count;
      call.respond(as_bytes(call.get_identity()));
    };
    server->get_endpoint().register_method(kCustom, respond_with_identity,
                                           {.name = "Debit", .allowed_identities = {"operator", "gateway"}});
  }

  void connect_with_key(const ClusterKey& client_key) {
    client = &add_client({.credentials = client_key});
    session = client->open_session(*server);
    connect_session();
  }

  const ClusterKey gateway_key = rename_key(ClusterKey::generate(), "gateway");
  const ClusterKey next_gateway_key = rename_key(ClusterKey::generate(), "gateway");
  const ClusterKey analytics_key = rename_key(ClusterKey::generate(), "analytics");
};

TEST_F(IdentityTest, AdmitsEveryKeyWithAnAllowedName) {
  for (const ClusterKey& client_key : {gateway_key, rename_key(next_gateway_key, "")}) {
    connect_with_key(client_key);
    EXPECT_THAT(run_call(kCustom, ""), HasResponse("gateway"));
  }
}

TEST_F(IdentityTest, RefusesOtherKeysWhateverTheClientNamesThem) {
  connect_with_key(rename_key(analytics_key, "gateway"));
  for (const std::size_t size : {0, 100000}) {
    EXPECT_THAT(
        run_call(kCustom, make_payload(size)),
        match_refusal(Status::kPermissionDenied, "'analytics' is not in allowed_identities of method Debit"));
  }
  connect_with_key(key);
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kPermissionDenied, "without a key name"));
  EXPECT_EQ(execution_count, 0U);
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
}

TEST_F(IdentityTest, EmptyListAdmitsNobodyAndAnEmptyNameIsAnError) {
  EXPECT_FALSE(IdentitySet(std::vector<std::string>()).contains(""));
  EXPECT_THAT([] { IdentitySet({std::string()}); }, match_error("key name has 0 bytes"));
}

TEST_F(IdentityTest, RenamingAKeyAppliesToNewCallsOfOpenConnections) {
  connect_with_key(gateway_key);
  start_deferred_call();
  server->set_credentials(rename_key(gateway_key, "suspended"));
  EXPECT_THAT(run_call(kCustom, ""), match_refusal(Status::kPermissionDenied, "'suspended'"));
  EXPECT_THAT(
      format_prometheus(get_server_statistics()),
      ::testing::AllOf(HasSubstr("identity=\"gateway\"} 0\n"), HasSubstr("identity=\"suspended\"} 1\n")));
  server->crash();
  EXPECT_EQ(deferred_calls[0].get_identity(), "gateway");
}

TEST_F(IdentityTest, DumpAndMetricsShowTheKeysInUse) {
  connect_with_key(analytics_key);
  const std::vector<ConnectionInfo> connections = server->get_endpoint().list_connections();
  const std::uint32_t key_id = client->get_endpoint().list_connections().at(0).key_id;
  EXPECT_THAT(format_connections(connections), HasSubstr(fmt::format(" {} analytics\n", key_id)));
  const std::string series =
      fmt::format("crpc_key_connections{{key_id=\"{}\",identity=\"analytics\"}}", key_id);
  EXPECT_THAT(format_prometheus(get_server_statistics()), HasSubstr(series + " 1\n"));
  client->stop();
  simulation.run_for(1ms);
  EXPECT_THAT(format_prometheus(get_server_statistics()), HasSubstr(series + " 0\n"));
}

}  // namespace
}  // namespace crpc::test
