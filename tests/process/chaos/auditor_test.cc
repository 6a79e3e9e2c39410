// Shows that each check of the relay passes on a correct conversation and fails on an altered one.

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <filesystem>
#include <fstream>

#include "relay/datagram_auditor.h"

namespace chaos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr std::uint64_t kShortBudget = 500;
constexpr std::uint64_t kLongBudget = 500 | 21 << 9;
constexpr std::uint64_t kFragmentBytes = 1398;

/// Each field is a value and a width in bytes.
std::string encode_fields(std::initializer_list<std::pair<std::uint64_t, std::size_t>> fields) {
  std::string bytes;
  for (const auto& [value, width] : fields) bytes.append(reinterpret_cast<const char*>(&value), width);
  return bytes;
}

std::string encode_payload(std::uint64_t call_id, std::uint64_t balance = 0) {
  return encode_fields({{call_id, 8}, {0, 8}, {balance, 8}});
}

/// Builds the frames of one call of session 0, whose call id is its sequence.
struct CallFrames {
  std::uint64_t sequence;

  std::string encode_run(std::uint64_t type, const std::string& entry) const {
    return encode_fields({{type, 1}, {sequence, 6}, {entry.size(), 2}}) + entry;
  }
  std::string encode_request(std::uint64_t method = 1) const {
    return encode_run(1, encode_fields({{24, 4}, {method, 2}, {kLongBudget, 2}}) + encode_payload(sequence));
  }
  /// Returns `offset 4, length 2, payload` of one fragment.
  std::string encode_range(std::uint64_t index) const {
    return encode_fields({{index * kFragmentBytes, 4}, {kFragmentBytes, 2}}) + encode_payload(sequence) +
           std::string(kFragmentBytes - 24, 0);
  }
  std::string encode_push(std::uint64_t index, std::uint64_t budget = kLongBudget,
                          std::uint64_t allowance_count = 0) const {
    return encode_fields({{2, 1}, {sequence, 6}, {0, 3}, {1, 2}, {budget, 2}, {100'000, 4}, {0, 2}}) +
           encode_fields({{allowance_count * kFragmentBytes, 3}, {0, 2}}) + encode_range(index);
  }
  std::string encode_pull(std::uint64_t first_index, std::uint64_t count) const {
    return encode_fields(
        {{3, 1}, {sequence, 6}, {0, 3}, {first_index * kFragmentBytes, 4}, {count * kFragmentBytes, 3}});
  }
  std::string encode_cancel() const { return encode_fields({{4, 1}, {sequence, 6}, {0, 3}}); }
  std::string encode_release() const { return encode_fields({{5, 1}, {sequence, 6}, {1, 2}}); }
  std::string encode_response(std::uint64_t call_id, std::uint64_t balance = 0) const {
    return encode_run(16, encode_fields({{24, 2}}) + encode_payload(call_id, balance));
  }
  std::string encode_refusal() const { return encode_run(16, encode_fields({{2 << 12 | 7, 2}, {3, 7}})); }
  std::string encode_pending() const { return encode_run(16, encode_fields({{3 << 12, 2}})); }
  std::string encode_data(std::uint64_t index) const {
    return encode_fields({{18, 1}, {sequence, 6}, {0, 1}, {100'000, 4}}) + encode_range(index);
  }
};

constexpr CallFrames kFirst{1};
constexpr CallFrames kSecond{2};
constexpr CallFrames kThird{3};

/// One session with 2 slots and 2 shared credits.
class AuditorTest : public testing::Test {
 protected:
  /// Returns the violations after an incomplete response has expired, `delay` after its request.
  decltype(Findings::violations) expire_response(CallFrames call, std::chrono::microseconds delay) {
    send_to_server(call.encode_push(0, kShortBudget | 1));
    send_to_client(call.encode_data(0));
    context.now += delay;
    send_to_client(call.encode_run(17, encode_fields({{1 << 12 | 6, 2}, {1, 6}})));
    return context.findings.violations;
  }

  void send_to_server(const std::string& frames) { send_packet(++packet_number, frames); }
  void send_packet(std::uint64_t number, const std::string& frames) {
    auditor.audit_client_payload(number, encode_fields({{watermark, 6}, {0, 4}}) + frames);
  }

  void send_to_client(const std::string& frames, std::uint64_t ack_mask = 0) {
    auditor.audit_server_payload(
        encode_fields({{0, 1}, {packet_number, 5}, {ack_mask, 8}, {0, 5}, {window_order, 1}, {0, 4}}) +
        frames);
  }

  void push_fragments(CallFrames call, std::uint64_t count, std::uint64_t budget = kLongBudget) {
    for (std::uint64_t index = 0; index < count; ++index) send_to_server(call.encode_push(index, budget));
  }

  /// Expects that `frames` cause the first violation.
  void expect_violation(const std::string& frames, const std::string& name) {
    EXPECT_THAT(context.findings.violations, IsEmpty());
    send_to_server(frames);
    EXPECT_THAT(context.findings.violations, ElementsAre(Key(name)));
  }

  AuditContext context{.max_slots = 2, .max_credits = 4};
  ConnectionAuditor auditor{context, 0};
  std::uint64_t packet_number = 0;
  std::uint64_t watermark = 0;
  std::uint64_t window_order = 6;
};

TEST_F(AuditorTest, ReportsSlotBeyondLimit) {
  send_to_server(kFirst.encode_request() + kSecond.encode_request() + kFirst.encode_request());
  expect_violation(kThird.encode_request(), "slots_exceeded");
}

TEST_F(AuditorTest, AuditsTheFramesAfterMethodHoldAndClose) {
  send_to_server(encode_fields({{11, 1}, {UINT64_MAX, 8}}) + kFirst.encode_request());
  const std::string hold = encode_fields({{23, 1}, {0xFFFFFF, 3}});
  const std::string method_alias = encode_fields({{30, 1}, {UINT64_MAX, 8}, {0xFF40, 2}});
  const std::string close = encode_fields({{8, 1}, {0xFF, 1}});
  send_to_client(hold + method_alias + close + kFirst.encode_response(2));
  EXPECT_THAT(context.findings.violations, ElementsAre(Key("foreign_response")));
}

TEST_F(AuditorTest, CancelAndPendingFreeNoSlot) {
  send_to_server(kFirst.encode_request() + kSecond.encode_request() + kFirst.encode_cancel());
  send_to_client(kFirst.encode_pending());
  watermark = 2;
  expect_violation(kThird.encode_request(), "slots_exceeded");
}

TEST_F(AuditorTest, RepeatedAnswerFreesOneSlot) {
  send_to_server(kFirst.encode_request() + kSecond.encode_request());
  send_to_client(kFirst.encode_response(1));
  send_to_server(kThird.encode_request());
  send_to_client(kFirst.encode_response(1));
  expect_violation(CallFrames{4}.encode_request(), "slots_exceeded");
}

TEST_F(AuditorTest, ReportsWatermarkPastUnansweredCall) {
  send_to_server(kFirst.encode_request() + kSecond.encode_request());
  send_to_client(kSecond.encode_response(2));
  watermark = 3;
  expect_violation("", "early_watermark");
}

TEST_F(AuditorTest, ReportsReleaseOfPendingCall) {
  send_to_server(kFirst.encode_request() + kSecond.encode_request());
  send_to_client(kFirst.encode_pending() + kSecond.encode_data(0));
  send_to_server(kSecond.encode_release());
  expect_violation(kFirst.encode_release(), "early_release");
}

TEST_F(AuditorTest, ReportsSequenceBeyondAdvertisedWindow) {
  window_order = 7;
  send_to_client("");
  send_to_server(CallFrames{127}.encode_request());
  expect_violation(CallFrames{128}.encode_request(), "outside_window");
}

TEST_F(AuditorTest, ReportsNewCallBelowWatermark) {
  watermark = 2;
  expect_violation(kFirst.encode_request(), "outside_window");
}

TEST_F(AuditorTest, ReportsSecondRequestWithOneSequence) {
  send_to_server(kFirst.encode_request() + kFirst.encode_push(0));
  expect_violation(kFirst.encode_request(2), "sequence_reused");
}

TEST_F(AuditorTest, AllowanceHoldsCreditsUntilAck) {
  send_to_server(kFirst.encode_push(0, kLongBudget, 3));
  send_to_client("");
  send_to_server(kSecond.encode_push(0, kLongBudget, 3));
  expect_violation(kFirst.encode_push(1), "credits_exceeded");
}

TEST_F(AuditorTest, RetransmissionTakesNoCreditAndAckReturnsOne) {
  push_fragments(kFirst, 3);
  push_fragments(kFirst, 3);
  send_to_client("", 1);
  send_to_server(kFirst.encode_push(3));
  expect_violation(kFirst.encode_push(4), "credits_exceeded");
}

TEST_F(AuditorTest, SumsSharedCreditsOverCalls) {
  push_fragments(kFirst, 3);
  push_fragments(kSecond, 1);
  expect_violation(kSecond.encode_push(1), "credits_exceeded");
}

TEST_F(AuditorTest, IgnoresCreditsOfOtherCallThatMayHaveTimedOut) {
  push_fragments(kFirst, 3, kShortBudget);
  push_fragments(kSecond, 3, kShortBudget);
  expect_violation(kSecond.encode_push(3, kShortBudget), "credits_exceeded");
}

TEST_F(AuditorTest, ReportsPullBeyondCredits) {
  send_to_server(kFirst.encode_request());
  send_to_client(kFirst.encode_data(0));
  send_to_server(kFirst.encode_pull(1, 3));
  send_to_client(kFirst.encode_data(2));
  send_to_server(kFirst.encode_pull(1, 4));
  expect_violation(kFirst.encode_pull(5, 1), "credits_exceeded");
}

TEST_F(AuditorTest, OvertakenPullTakesNoCredit) {
  const std::uint64_t overtaken_number = ++packet_number;
  send_to_server(kFirst.encode_request());
  send_to_client(kFirst.encode_response(1));
  send_packet(overtaken_number, kFirst.encode_request() + kFirst.encode_pull(1, 2));
  push_fragments(kSecond, 3);
  expect_violation(kSecond.encode_push(3), "credits_exceeded");
}

TEST_F(AuditorTest, RetransmissionTakesNoCreditOnceItsOvertakenOriginalIsAcked) {
  packet_number += 2;
  send_to_server(kFirst.encode_push(2));
  send_packet(packet_number - 2, kFirst.encode_push(0));
  send_packet(packet_number - 1, kFirst.encode_push(1));
  send_to_client(kFirst.encode_pending(), 7);
  push_fragments(kFirst, 2);
  push_fragments(kSecond, 3);
  expect_violation(kSecond.encode_push(3), "credits_exceeded");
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

TEST_F(AuditorTest, LargeResponseMayExpireOnlyWithTheDiscardFlagAndAfterItsDeadline) {
  const auto count_violations = [&](CallFrames call, std::uint64_t budget, std::chrono::seconds delay) {
    context.findings.violations.clear();
    send_to_server(call.encode_push(0, budget));
    const std::string data = encode_fields({{18, 1}, {call.sequence, 6}, {0, 1}, {kFragmentBytes, 4}});
    send_to_client(data + call.encode_range(0));
    context.now += delay;
    send_to_client(call.encode_run(17, encode_fields({{1 << 12 | 6, 2}, {1, 6}})));
    return context.findings.violations.count("response_changed");
  };
  EXPECT_EQ(count_violations(kFirst, kShortBudget | 1, std::chrono::seconds(1)), 0U);
  send_to_client(kFirst.encode_refusal());
  EXPECT_THAT(context.findings.violations, ElementsAre(Key("response_changed")));
  EXPECT_EQ(count_violations(kSecond, kShortBudget | 1, {}), 1U);
  EXPECT_EQ(count_violations(kThird, kShortBudget, std::chrono::seconds(1)), 1U);
}

TEST_F(AuditorTest, ReportsRefusalAfterTheExpiryOfAnIncompleteResponse) {
  send_to_server(kFirst.encode_push(0, kShortBudget | 1));
  send_to_client(kFirst.encode_data(0));
  context.now += std::chrono::seconds(1);
  send_to_client(kFirst.encode_run(17, encode_fields({{1 << 12 | 6, 2}, {1, 6}})));
  EXPECT_THAT(context.findings.violations, IsEmpty());
  send_to_client(kFirst.encode_refusal());
  EXPECT_THAT(context.findings.violations, ElementsAre(Key("response_changed")));
}

TEST_F(AuditorTest, ReportsExpiryBeforeNineEighthsOfTheBudget) {
  EXPECT_THAT(expire_response(kFirst, std::chrono::microseconds(563)), IsEmpty());
  EXPECT_THAT(expire_response(kSecond, std::chrono::microseconds(562)), ElementsAre(Key("response_changed")));
}

TEST_F(AuditorTest, ReportsResponseAfterRefusal) {
  send_to_server(kFirst.encode_request());
  send_to_client(kFirst.encode_refusal() + kFirst.encode_response(1));
  EXPECT_THAT(context.findings.violations, ElementsAre(Key("response_changed")));
}

// The library sealed these datagrams. No short run of real processes reaches the second key phase.
TEST(DecryptorTest, FollowsKeyPhasesInAnyOrder) {
  Decryptor decryptor(std::string(16, 'k'));
  for (const std::string hex :
       {"20000000000000000000000000400000909a90618840cc91d2f4686e0d7f45ac4ed23abe8fbc58",
        "2000000000000000000000ffff3f0000238d5b66cf890d9b998766e33a9b926c9b751b29797e3c",
        "2000000000000000000000070000000597207f4e12fd04970de276ac1bb13a4276470e0efc3c95"}) {
    EXPECT_EQ(decryptor.decrypt_datagram(boost::algorithm::unhex(hex)), "payload");
  }
}

TEST_F(AuditorTest, ReportsInvalidDatagrams) {
  using testing::HasSubstr;
  context.key_log_path = fmt::format("{}/key-log-{}", testing::TempDir(), getpid());
  DatagramAuditor datagram_auditor(context);
  const std::string client_data = '\x20' + std::string(55, 0);
  datagram_auditor.audit_datagram(client_data);
  datagram_auditor.audit_datagram('\x02' + std::string(95, 0));
  std::ofstream(context.key_log_path) << fmt::format("{0:016} {0:032} {0:032}\n", 0);
  datagram_auditor.audit_datagram(client_data);
  datagram_auditor.audit_datagram('\x20' + std::string(1472, 0));
  EXPECT_THAT(context.findings.examples["invalid_datagram"],
              ElementsAre(HasSubstr("no WELCOME"), HasSubstr("tag is wrong"), HasSubstr("MTU")));
  std::filesystem::remove(context.key_log_path);
}

}  // namespace
}  // namespace chaos
