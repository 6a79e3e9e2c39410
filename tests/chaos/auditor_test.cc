// Shows that each check of the relay passes on a correct conversation and fails on an altered one.

#include <gmock/gmock.h>

#include "relay/flow_auditor.h"

namespace chaos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr std::uint64_t kShortBudget = 1000;
constexpr std::uint64_t kLongBudget = 1000 | 20 << 10;

/// Each field is a value and a width in bytes.
std::string encode_fields(std::initializer_list<std::pair<std::uint64_t, std::size_t>> fields) {
  std::string bytes;
  for (const auto& [value, width] : fields) bytes.append(reinterpret_cast<const char*>(&value), width);
  return bytes;
}

std::string encode_open(std::uint64_t generation, std::uint64_t slot_count, std::uint64_t credit_count) {
  return encode_fields({{1, 1}, {0, 3}, {generation, 5}, {slot_count, 2}, {credit_count, 2}});
}

std::string encode_payload(std::uint64_t call_id, std::uint64_t balance = 0) {
  return encode_fields({{24, 2}, {call_id, 8}, {0, 8}, {balance, 8}});
}

/// Builds the frames of one call, whose call id is its sequence.
struct CallFrames {
  std::uint64_t slot_index;
  std::uint64_t sequence;

  std::string encode_key(std::uint64_t type) const {
    return encode_fields({{type, 1}, {slot_index, 4}, {sequence, 5}});
  }
  std::string encode_request() const {
    return encode_key(2) + encode_fields({{1, 2}, {kLongBudget, 2}}) + encode_payload(sequence);
  }
  std::string encode_pull(std::uint64_t first_index, std::uint64_t count) const {
    return encode_key(3) + encode_fields({{first_index, 4}, {count, 2}});
  }
  std::string encode_cancel() const { return encode_key(5); }
  std::string encode_fragment(std::uint64_t index, std::uint64_t budget = kLongBudget) const {
    return encode_key(8) + encode_fields({{1, 2}, {budget, 2}, {2400, 4}, {index, 4}}) +
           encode_payload(sequence);
  }
  std::string encode_response(std::uint64_t call_id, std::uint64_t balance = 0) const {
    return encode_key(9) + encode_payload(call_id, balance);
  }
  std::string encode_pending() const { return encode_key(12); }
};

constexpr CallFrames kFirst{0, 1};
constexpr CallFrames kSecond{1, 2};
constexpr CallFrames kSuccessor{0, 3};

/// One session with 2 slots and 2 shared credits.
class AuditorTest : public testing::Test {
 protected:
  AuditorTest() { send_to_server(encode_open(1, 2, 4)); }

  void send_to_server(const std::string& frames) { auditor.audit_client_payload(++packet_number, frames); }

  void send_to_client(const std::string& frames, std::uint64_t received_mask = 0) {
    auditor.audit_server_payload(encode_fields({{0, 1}, {packet_number, 6}, {received_mask, 8}, {0, 5}}) +
                                 frames);
  }

  void push_fragments(CallFrames call, std::uint64_t count, std::uint64_t budget = kLongBudget) {
    for (std::uint64_t index = 0; index < count; ++index) send_to_server(call.encode_fragment(index, budget));
  }

  /// Expects that `frames` cause the first violation.
  void expect_violation(const std::string& frames, const std::string& name) {
    EXPECT_THAT(context.findings.violations, IsEmpty());
    send_to_server(frames);
    EXPECT_THAT(context.findings.violations, ElementsAre(Key(name)));
  }

  AuditContext context{.traffic_secret = std::string(32, 'k'), .max_slots = 2, .max_credits = 4};
  ConnectionAuditor auditor{context, 0};
  std::uint64_t packet_number = 0;
};

TEST_F(AuditorTest, ReportsSlotBeyondLimit) {
  send_to_server(kFirst.encode_request() + kSecond.encode_request() + kFirst.encode_request());
  expect_violation(CallFrames{2, 3}.encode_request(), "slots_exceeded");
}

TEST_F(AuditorTest, ReportsSlotReuseAfterCancelAndPending) {
  send_to_server(kFirst.encode_request() + kFirst.encode_cancel());
  send_to_client(kFirst.encode_pending());
  expect_violation(kSuccessor.encode_request(), "slot_reused");
}

TEST_F(AuditorTest, AnswerFreesOnlyItsOwnSequence) {
  send_to_server(kFirst.encode_request());
  send_to_client(kFirst.encode_response(1));
  send_to_server(kSuccessor.encode_request());
  send_to_client(kFirst.encode_response(1));
  expect_violation(CallFrames{0, 4}.encode_request(), "slot_reused");
}

TEST_F(AuditorTest, ReportsSessionReuseWithUnansweredCall) {
  send_to_server(kFirst.encode_request() + encode_open(1, 2, 4));
  expect_violation(encode_open(2, 2, 4), "session_reused");
}

TEST_F(AuditorTest, ReportsOpenAboveConfiguration) {
  expect_violation(encode_open(2, 2, 5), "limits_above_configuration");
}

TEST_F(AuditorTest, RetransmissionTakesNoCreditAndEchoReturnsOne) {
  push_fragments(kFirst, 3);
  push_fragments(kFirst, 3);
  send_to_client("", 1);
  send_to_server(kFirst.encode_fragment(3));
  expect_violation(kFirst.encode_fragment(4), "credits_exceeded");
}

TEST_F(AuditorTest, SumsSharedCreditsOverCalls) {
  push_fragments(kFirst, 3);
  push_fragments(kSecond, 1);
  expect_violation(kSecond.encode_fragment(1), "credits_exceeded");
}

TEST_F(AuditorTest, IgnoresCreditsOfOtherCallThatMayHaveTimedOut) {
  push_fragments(kFirst, 3, kShortBudget);
  push_fragments(kSecond, 3, kShortBudget);
  expect_violation(kSecond.encode_fragment(3, kShortBudget), "credits_exceeded");
}

TEST_F(AuditorTest, ReportsPullBeyondCredits) {
  send_to_server(kFirst.encode_request());
  send_to_client(kFirst.encode_fragment(0));
  send_to_server(kFirst.encode_pull(1, 3));
  send_to_client(kFirst.encode_fragment(2));
  send_to_server(kFirst.encode_pull(1, 4));
  expect_violation(kFirst.encode_pull(5, 1), "credits_exceeded");
}

TEST_F(AuditorTest, OvertakenPullTakesNoCredit) {
  const std::uint64_t overtaken_number = ++packet_number;
  send_to_server(kFirst.encode_request());
  send_to_client(kFirst.encode_response(1));
  auditor.audit_client_payload(overtaken_number, kFirst.encode_request() + kFirst.encode_pull(1, 2));
  push_fragments(kSecond, 3);
  expect_violation(kSecond.encode_fragment(3), "credits_exceeded");
}

TEST_F(AuditorTest, RetransmissionTakesNoCreditOnceItsOvertakenOriginalIsEchoed) {
  packet_number += 2;
  send_to_server(kFirst.encode_fragment(2));
  auditor.audit_client_payload(packet_number - 2, kFirst.encode_fragment(0));
  auditor.audit_client_payload(packet_number - 1, kFirst.encode_fragment(1));
  send_to_client(kFirst.encode_pending(), 7);
  push_fragments(kFirst, 2);
  push_fragments(kSecond, 3);
  expect_violation(kSecond.encode_fragment(3), "credits_exceeded");
}

TEST_F(AuditorTest, ReportsResponseOfAnotherCall) {
  send_to_server(kFirst.encode_request() + kSecond.encode_request());
  send_to_client(kFirst.encode_response(2));
  EXPECT_THAT(context.findings.violations, ElementsAre(Key("foreign_response")));
}

TEST_F(AuditorTest, ReportsRepeatedResponseThatDiffers) {
  send_to_server(kFirst.encode_request());
  send_to_client(kFirst.encode_response(1, 50) + kFirst.encode_response(1, 50));
  EXPECT_THAT(context.findings.violations, IsEmpty());
  send_to_client(kFirst.encode_response(1, 60));
  EXPECT_THAT(context.findings.violations, ElementsAre(Key("response_changed")));
}

TEST_F(AuditorTest, ReportsInvalidDatagrams) {
  using testing::HasSubstr;
  FlowAuditor flow(context);
  const std::string client_data = '\x10' + std::string(55, 0);
  flow.audit_datagram(client_data);
  flow.audit_datagram('\x02' + std::string(95, 0));
  flow.audit_datagram(client_data);
  flow.audit_datagram('\x10' + std::string(1472, 0));
  EXPECT_THAT(context.findings.examples["invalid_datagram"],
              ElementsAre(HasSubstr("no WELCOME"), HasSubstr("tag is wrong"), HasSubstr("MTU")));
}

}  // namespace
}  // namespace chaos
