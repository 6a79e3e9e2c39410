#include "unit/core/simulation_fixture.h"

namespace crpc::test {
namespace {

using OptionsTest = SimulationTest;

TEST_F(OptionsTest, InvalidEndpointOptionIsNamedWithValueAndRange) {
  const std::vector<std::pair<testing::NodeOptions, std::string>> cases{
      {{.credentials = Credentials()}, "credentials are missing"},
      {{.limits = {.max_message_bytes = 0}}, "max_message_bytes is 0, but must be from 1 to 1073741824"},
      {{.limits = {.max_queued_calls = 0}}, "max_queued_calls is 0, but must be from 1"},
      {{.limits = {.max_queued_bytes = 0}}, "max_queued_bytes is 0, but must be from 1"},
      {{.limits = {.max_server_memory_bytes = 16383}},
       "max_server_memory_bytes is 16383, but must be from 16384"},
      {{.limits = {.max_deferred_calls = 0}}, "max_deferred_calls is 0, but must be from 1"},
      {{.limits = {.max_connections = 16777217}},
       "max_connections is 16777217, but must be from 1 to 16777216"},
      {{.limits = {.max_unconfirmed_connections = 0}},
       "max_unconfirmed_connections is 0, but must be from 1"},
      {{.limits = {.max_response_memory_bytes = 0}}, "max_response_memory_bytes is 0, but must be from 1"},
      {{.limits = {.max_slots_per_session = 4097}},
       "max_slots_per_session is 4097, but must be from 1 to 4096"},
      {{.limits = {.max_credits_per_session = 8}},
       "max_credits_per_session is 8, but must be from 4096 to 65535"},
      {{.tuning = {.mtu = 575}}, "mtu is 575, but must be from 576 to 9000"},
      {{.tuning = {.mtu = 9001}}, "mtu is 9001"},
      {{.tuning = {.dscp = 64}}, "dscp is 64, but must be from 0 to 63"},
      {{.tuning = {.socket_buffer_bytes = 1}}, "socket_buffer_bytes is 1, but must be from 16384"},
      {{.tuning = {.max_batch_delay = -1ns}}, "max_batch_delay is -1ns, but must be from 0ns"},
      {{.tuning = {.idle_timeout = 99ms}}, "idle_timeout is 99000000ns, but must be from 100000000ns"},
      {{.tuning = {.give_up_timeout = 0s}}, "give_up_timeout is 0ns, but must be from 10000000ns"}};
  for (const auto& entry : cases) EXPECT_THAT([&] { add_server(entry.first); }, match_error(entry.second));
}

TEST_F(OptionsTest, InvalidSessionArgumentThrows) {
  start_nodes();
  const std::vector<std::pair<SessionOptions, std::string>> cases{
      {{.slot_count = 4097}, "slot_count is 4097, but must be from 0 to 4096"},
      {{.credit_count = 31}, "credit_count is 31, but must be from 32 to 65535"},
      {{.max_queued_calls = 0}, "max_queued_calls is 0, but must be from 1"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { client->open_session(*server, entry.first); }, match_error(entry.second));
  }
  EXPECT_THAT([&] { client->get_endpoint().open_session("10.0.0.1:0", kUnnamedSession); },
              match_error("port"));
  EXPECT_THAT([&] { session.call(kEcho, ByteView(), {}, CallCallback()); }, match_error("callback is empty"));
}

}  // namespace
}  // namespace crpc::test
