// See journal/bugs/lost-request-after-late-answers.md.

#pragma once

#include "unit/core/simulation_fixture.h"

namespace crpc::test {

/// A server whose method kCustom computes for `handler_time`, and a client that has measured its round trip.
class LateAnswerFixture : public SimulationTest {
 public:
  void SetUp() override {
    start_nodes();
    for (int count = 0; count < 50; ++count) ASSERT_TRUE(run_call(kEcho, "").is_ok());
    server->get_endpoint().register_method(kCustom, [this](ServerCall call) {
      server->consume_cpu_time(handler_time, 0);
      call.respond(call.request());
    });
  }

  /// From now on, the server has enough active clients that their probes could overload it.
  void add_other_clients() {
    testing::Node& node = add_client();
    for (std::uint32_t index = 0; index < 20; ++index)
      other_sessions_.push_back(node.open_session(*server, {.connection_index = index}));
    call_from_other_clients();
    simulation.run_for(10ms);
  }

  /// Runs a call that waits for `handler_time`: behind the calls of all other clients, or for its own
  /// handler.
  Status run_late_call(Duration timeout) {
    if (other_sessions_.empty()) return run_call(kCustom, "", {.timeout = timeout}).status;
    other_sessions_.front().call(kCustom, ByteView{}, {.timeout = 5s}, [](const CallResult&) {});
    simulation.run_for(100us);
    call_from_other_clients();
    simulation.run_for(100us);
    return run_call(kEcho, "", {.timeout = timeout}).status;
  }
  void run_late_calls(int count) {
    for (; count > 0; --count) ASSERT_EQ(run_late_call(5s), Status::kOk);
  }

  /// A call expires between late answers, which shows an overload.
  void run_overload() {
    run_late_calls(6);
    ASSERT_EQ(run_late_call(200ms), Status::kTimeout);
    // The handler of another client's call must end before the next one starts.
    if (!other_sessions_.empty()) simulation.run_for(handler_time - 201ms);
    run_late_calls(2);
  }

  void drop_client_datagrams(int count) {
    remaining_drop_count = count;
    drop_filter = [this](const RecordedDatagram& datagram) {
      if (datagram.source.ip != client->get_address().ip || remaining_drop_count == 0) return false;
      --remaining_drop_count;
      return true;
    };
  }

  Duration handler_time = 600ms;
  int remaining_drop_count = 0;

 private:
  void call_from_other_clients() {
    for (const Session& other : other_sessions_)
      other.call(kEcho, ByteView{}, {.timeout = 5s}, [](const CallResult&) {});
  }

  std::vector<Session> other_sessions_;
};

}  // namespace crpc::test
