#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <string>
#include <vector>

#include "crpc/testing.h"
#include "wire/datagram.h"

namespace crpc {

inline std::ostream& operator<<(std::ostream& stream, const CallResult& result) {
  return stream << fmt::format("{}, {}, {} response bytes, \"{}\"", to_string(result.status),
                               to_string(result.execution), result.response().size(),
                               result.get_error_message());
}

}  // namespace crpc

namespace crpc::test {

using namespace std::chrono_literals;
using detail::DatagramType;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

inline constexpr MethodId kEcho = 1;
/// Moves the call to SimulationTest::deferred_calls.
inline constexpr MethodId kDefer = 2;
/// Has no handler unless a test registers one.
inline constexpr MethodId kCustom = 3;

MATCHER_P(HasResponse, expected, "") { return arg.is_ok() && as_text(arg.response()) == expected; }

MATCHER_P3(HasError, status, execution, text, "") {
  return arg.status == status && arg.execution == execution && arg.response().empty() &&
         arg.get_error_message().find(text) != std::string::npos;
}

inline auto match_refusal(Status status, const std::string& text) {
  return HasError(status, Execution::kNotExecuted, text);
}

inline auto match_error(const std::string& text) { return ::testing::ThrowsMessage<Error>(HasSubstr(text)); }

/// Returns pseudorandom bytes, so that a misplaced fragment changes the message.
inline std::string make_payload(std::size_t size, std::size_t seed = 0) {
  std::minstd_rand random(1 + size + seed * 65537);
  std::string payload(size, '\0');
  for (char& character : payload) character = static_cast<char>(random() >> 8);
  return payload;
}

struct RecordedDatagram {
  Address source;
  Address destination;
  std::string bytes;

  DatagramType get_type() const { return static_cast<DatagramType>(bytes.front()); }
};

struct TrackedCall {
  CallId id = 0;
  std::vector<CallResult> completions;
  std::vector<CallResult> resolutions;
};

/// One server and one client on a virtual network that records every datagram.
class SimulationTest : public ::testing::Test {
 public:
  SimulationTest() {
    simulation.set_send_filter([this](const testing::Datagram& datagram) {
      datagrams.push_back({datagram.source, datagram.destination, std::string(as_text(datagram.bytes))});
      return drop_filter && drop_filter(datagrams.back()) ? testing::Verdict::kDrop
                                                          : testing::Verdict::kForward;
    });
  }

  /// Every call completes exactly once, and is resolved once if and only if its execution was unknown.
  void TearDown() override {
    for (testing::Node* node : nodes_) node->crash();
    for (const TrackedCall& call : calls) {
      ASSERT_EQ(call.completions.size(), 1U);
      EXPECT_EQ(call.resolutions.size(), call.completions[0].execution == Execution::kUnknown ? 1U : 0U);
    }
  }

  testing::Node& add_server(const testing::NodeOptions& options = {}) {
    const auto register_methods = [this](Endpoint& endpoint) {
      endpoint.register_method(kEcho, [this](ServerCall call) {
        ++execution_count;
        call.respond(call.request());
      });
      endpoint.register_method(kDefer, [this](ServerCall call) {
        ++execution_count;
        deferred_calls.push_back(std::move(call));
      });
    };
    return *nodes_.emplace_back(&simulation.add_server(register_methods, complete_options(options)));
  }

  testing::Node& add_client(const testing::NodeOptions& options = {}) {
    return *nodes_.emplace_back(&simulation.add_client(complete_options(options)));
  }

  /// Sets `server`, `client` and `session`.
  void start_nodes(const testing::NodeOptions& server_options = {},
                   const testing::NodeOptions& client_options = {},
                   const SessionOptions& session_options = {}) {
    server = &add_server(server_options);
    client = &add_client(client_options);
    session = client->open_session(*server, session_options);
  }

  /// Establishes the connection of `session` without running a handler.
  void connect_session() { ASSERT_EQ(run_call(0xABCD, "").status, Status::kUnknownMethod); }

  TrackedCall& submit_call(MethodId method, std::string_view request, CallOptions options = {}) {
    TrackedCall& call = calls.emplace_back();
    if (tracks_resolutions)
      options.on_resolution = [&call](const CallResult& result) { call.resolutions.push_back(result); };
    call.id = session.call(method, as_bytes(request), options,
                           [&call](const CallResult& result) { call.completions.push_back(result); });
    return call;
  }

  /// Submits a call to kDefer and waits until its handler has run.
  TrackedCall& start_deferred_call(std::string_view request = "", const CallOptions& options = {}) {
    const std::size_t previous_count = deferred_calls.size();
    TrackedCall& call = submit_call(kDefer, request, options);
    wait_until([&] { return deferred_calls.size() > previous_count; });
    return call;
  }

  void wait_until(const std::function<bool()>& condition) {
    if (!simulation.run_until(condition, 100s))
      throw Error("the condition is false after 100 s of virtual time");
  }
  CallResult wait_for_completion(const TrackedCall& call) { return wait_for_result(call.completions); }
  CallResult wait_for_resolution(const TrackedCall& call) { return wait_for_result(call.resolutions); }
  CallResult run_call(MethodId method, std::string_view request, const CallOptions& options = {}) {
    return wait_for_completion(submit_call(method, request, options));
  }

  void inject_datagram(const RecordedDatagram& datagram, Duration delay = {}) {
    simulation.inject_datagram({datagram.source, datagram.destination, as_bytes(datagram.bytes)}, delay);
  }
  void deliver_datagram(const RecordedDatagram& datagram) {
    inject_datagram(datagram);
    simulation.run_for(5us);
  }
  void drop_datagrams(DatagramType type) {
    drop_filter = [type](const RecordedDatagram& datagram) { return datagram.get_type() == type; };
  }
  RecordedDatagram find_last_datagram(DatagramType type) const {
    for (std::size_t index = datagrams.size(); index-- > 0;) {
      if (datagrams[index].get_type() == type) return datagrams[index];
    }
    throw Error(fmt::format("no datagram of type {} was sent", static_cast<int>(type)));
  }
  /// Runs the simulation until any node sends, and returns that datagram.
  RecordedDatagram wait_for_datagram() {
    const std::size_t index = datagrams.size();
    wait_until([&] { return datagrams.size() > index; });
    return datagrams[index];
  }

  const Statistics& get_server_statistics() const { return server->get_endpoint().get_statistics(); }
  const Statistics& get_client_statistics() const { return client->get_endpoint().get_statistics(); }

  const ClusterKey key =
      ClusterKey::parse_hex("5f1c9a7e3b2d48c6a0e9f4b71d63c8250a7be94d6c13f8259e4b0d7a61c3f582");
  /// No node has it unless a test sets it.
  const ClusterKey other_key{{std::byte{1}}};
  /// If false, submit_call sets no `on_resolution`, and its calls must not end as unknown.
  bool tracks_resolutions = true;
  std::size_t execution_count = 0;
  std::deque<TrackedCall> calls;
  std::vector<RecordedDatagram> datagrams;
  std::function<bool(const RecordedDatagram&)> drop_filter;
  std::string log_text;
  testing::Simulation simulation;
  std::deque<ServerCall> deferred_calls;
  testing::Node* server = nullptr;
  testing::Node* client = nullptr;
  Session session;

 private:
  testing::NodeOptions complete_options(testing::NodeOptions options) {
    if (!options.credentials) options.credentials = key;
    options.log = [this](LogLevel /*level*/, std::string_view message) { log_text.append(message) += '\n'; };
    return options;
  }

  CallResult wait_for_result(const std::vector<CallResult>& results) {
    wait_until([&] { return !results.empty(); });
    return results.front();
  }

  std::vector<testing::Node*> nodes_;
};

}  // namespace crpc::test
