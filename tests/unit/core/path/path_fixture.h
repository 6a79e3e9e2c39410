#pragma once

#include "unit/core/simulation_fixture.h"

namespace crpc::test {

class PathTest : public SimulationTest {
 public:
  /// Submits echo calls of many sizes, with the default timeout.
  void submit_mixed_calls(std::size_t max_bytes = 100'000) {
    for (std::size_t size = 1; size <= max_bytes; size += 1 + size / 4) {
      std::string request = make_payload(size, calls.size());
      const TrackedCall& call = submit_call(kEcho, request);
      expected_responses_.emplace_back(&call, std::move(request));
    }
  }

  void expect_submitted_calls_to_succeed() {
    for (const auto& [call, response] : std::exchange(expected_responses_, {})) {
      const CallResult result = wait_for_completion(*call);
      ASSERT_TRUE(as_text(result.response()) == response) << response.size() << " bytes: " << result;
    }
    datagrams.clear();
  }

  void expect_mixed_calls_to_succeed(int round_count = 1) {
    while (round_count-- > 0) {
      submit_mixed_calls();
      expect_submitted_calls_to_succeed();
    }
  }

  ConnectionInfo describe_connection() const { return client->get_endpoint().list_connections().at(0); }

 private:
  std::vector<std::pair<const TrackedCall*, std::string>> expected_responses_;
};

}  // namespace crpc::test
