#include <boost/algorithm/string/case_conv.hpp>
#include <set>
#include "unit/core/frame_client.h"
#include "util/hex_text.h"

namespace crpc::test {
namespace {

using AuthenticationTest = SimulationTest;

TEST_F(AuthenticationTest, MismatchedCredentialsFailByDeadlineAndCreateNoState) {
  const Credentials insecure = Credentials::make_insecure();
  const std::vector<std::tuple<Credentials, Credentials, std::string>> cases{
      {key, ClusterKey::generate(), "the server accepts none of this endpoint's cluster keys"},
      {key, insecure, "the server requires a cluster key"},
      // Insecure endpoints derive their connection keys from the all-zero key.
      {other_key, insecure, "the server requires a cluster key"},
      {insecure, key, "the server is insecure"}};
  for (const auto& [server_credentials, client_credentials, message] : cases) {
    start_nodes({.credentials = server_credentials}, {.credentials = client_credentials});
    const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 50ms});
    simulation.run_for(50ms + 1us);
    EXPECT_THAT(call.completions, ElementsAre(match_refusal(Status::kAuthenticationFailed, message)));
    EXPECT_EQ(get_server_statistics().server_connections, 0U);
  }
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(AuthenticationTest, HelloWithCopiedKeyIdGetsNoAnswer) {
  start_nodes();
  connect_session();
  RecordedDatagram hello = find_last_datagram(DatagramType::kHello);
  datagrams.clear();
  for (const Credentials& credentials : {Credentials(other_key), Credentials::make_insecure()}) {
    hello.bytes = seal_control(parse_control<detail::Hello>(hello), credentials,
                               parse_parameters<detail::Hello>(hello));
    deliver_datagram(hello);
  }
  EXPECT_EQ(datagrams.size(), 0U);
  EXPECT_EQ(get_server_statistics().datagrams_unauthenticated, 2U);
}

TEST_F(AuthenticationTest, VersionMismatchIsNamed) {
  start_nodes();
  drop_datagrams(DatagramType::kHello);
  const TrackedCall& call = submit_call(kEcho, "");
  RecordedDatagram datagram = wait_for_datagram();
  auto hello = parse_control<detail::Hello>(datagram);
  hello.min_version = hello.max_version = detail::kProtocolVersion + 1;
  datagram.bytes = seal_control(hello, key);
  inject_datagram(datagram);
  EXPECT_THAT(wait_for_completion(call),
              match_refusal(Status::kIncompatiblePeer, "needs protocol version 3"));
}

TEST_F(AuthenticationTest, PayloadsAndErrorMessagesAreVisibleOnlyWhenInsecure) {
  const std::string secret = "debit 4111111111111111";
  for (const Credentials& credentials : {Credentials(key), Credentials::make_insecure()}) {
    start_nodes({.credentials = credentials}, {.credentials = credentials});
    EXPECT_TRUE(run_call(kEcho, secret).is_ok());
    EXPECT_TRUE(run_call(kEcho, make_payload(5000) + secret).is_ok());
    const TrackedCall& call = start_deferred_call();
    deferred_calls.back().fail(secret);
    EXPECT_EQ(wait_for_completion(call).get_error_message(), secret);
    int visible_count = 0;
    for (const RecordedDatagram& datagram : datagrams) {
      visible_count += datagram.bytes.find(secret) != std::string::npos ? 1 : 0;
    }
    EXPECT_EQ(visible_count, credentials.is_insecure() ? 5 : 0);
  }
}

// The ciphertext of a payload of zeros is the keystream, which repeats if a (key, nonce) pair does.
TEST_F(AuthenticationTest, KeystreamNeverRepeatsAcrossDirectionsRetransmissionsAndRestarts) {
  simulation.set_default_link({.faults = {.loss = 0.2, .duplicate = 0.2}});
  start_nodes();
  for (int index = 0; index < 300; ++index) {
    if (index % 10 == 0) server->restart();
    run_call(kEcho, std::string(500, '\0'));
  }
  std::set<std::string> keystreams;
  for (const RecordedDatagram& datagram : datagrams) {
    if (datagram.bytes.size() < 500) continue;
    ASSERT_TRUE(keystreams.insert(datagram.bytes.substr(200, 16)).second);
  }
  EXPECT_GT(keystreams.size(), 600U);
}

TEST_F(AuthenticationTest, KeyAppearsInNoLogMessageReportOrDatagram) {
  start_nodes();
  start_deferred_call();
  std::string output = format_connections(server->get_endpoint().list_connections());
  server->restart();
  EXPECT_EQ(run_call(kEcho, "").status, Status::kServerRestarted);
  server->set_credentials(other_key);
  EXPECT_EQ(run_call(kEcho, "").status, Status::kAuthenticationFailed);
  EXPECT_THAT(log_text, HasSubstr("lost the connection"));
  output += log_text + format_prometheus(get_client_statistics());
  for (const TrackedCall& call : calls) output += call.completions.at(0).get_error_message();
  for (const RecordedDatagram& datagram : datagrams) output += datagram.bytes;
  for (std::size_t offset = 0; offset + 6 <= key.bytes.size(); ++offset) {
    const ByteView part = ByteView(key.bytes).subspan(offset, 6);
    EXPECT_EQ(output.find(as_text(part)), std::string::npos);
    EXPECT_EQ(output.find(detail::format_hex(part)), std::string::npos);
    EXPECT_EQ(output.find(boost::to_upper_copy(detail::format_hex(part))), std::string::npos);
  }
}

}  // namespace
}  // namespace crpc::test
