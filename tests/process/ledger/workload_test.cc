#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "workload/arrival_schedule.h"
#include "workload/bulk.h"
#include "workload/load_recorder.h"
#include "workload/process.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;

bool verify_all_slices(crpc::ByteView message) {
  SlicedVerifier verifier(message);
  while (!verifier.is_finished()) {
    if (!verifier.verify_slice()) return false;
  }
  return true;
}

TEST(Message, DetectsEveryBitFlipAndTruncation) {
  std::vector<std::byte> message(200);
  encode_message(Request{.call_id = 7, .account = 3, .amount = 5, .operation = Operation::kDebit}, message);
  ASSERT_EQ(decode_request(message)->get_delta(), -5);
  for (std::size_t bit = 0; bit < 8 * message.size(); ++bit) {
    std::vector<std::byte> corrupt = message;
    corrupt[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(decode_request(corrupt)) << bit;
    EXPECT_FALSE(decode_request(std::span(message).first(bit / 8))) << bit;
  }
}

TEST(Message, RejectsTheResponseOfAnotherCall) {
  const Request request{.call_id = 7, .account = 3, .response_bytes = 64};
  MessageEncoder encoder;
  EXPECT_TRUE(decode_response(request, encoder.encode_fields(Response{7, 3}, 64)));
  EXPECT_FALSE(decode_response(request, encoder.encode_fields(Response{8, 3}, 64)));
  EXPECT_FALSE(decode_response(request, encoder.encode_fields(Response{7, 4}, 64)));
  EXPECT_FALSE(decode_response(request, encoder.encode_fields(Response{7, 3}, 63)));
}

TEST(Message, ReusedEncoderMatchesEncodeMessage) {
  MessageEncoder encoder;
  Random random(1);
  for (std::uint64_t call_id = 1; call_id <= 20'000; ++call_id) {
    std::vector<std::byte> expected(kHeaderBytes + random.draw_below(call_id));
    encode_message(Request{.call_id = call_id}, expected);
    const crpc::ByteView message = encoder.encode_fields(Request{.call_id = call_id}, expected.size());
    ASSERT_EQ(crpc::as_text(message), crpc::as_text(expected));
    ASSERT_TRUE(verify_message(message));
  }
}

TEST(Bulk, RequestsSpanTheRangeAndResponsesAreBuiltInSlices) {
  const auto requests = build_bulk_requests({1000, 300'000}, {400'000, 400'000});
  std::set<std::size_t> sizes;
  for (const BulkRequest& request : requests) {
    EXPECT_TRUE(verify_message(request.message.get_view()));
    sizes.insert(request.message.size());
  }
  EXPECT_EQ(*sizes.begin(), 1000);
  EXPECT_EQ(*sizes.rbegin(), 300'000);

  BulkResponseCache cache;
  EXPECT_TRUE(cache.build_response_slice(requests[1].fields).empty());
  const crpc::Buffer response = cache.find_or_build_response(requests[1].fields);
  EXPECT_EQ(cache.build_response_slice(requests[1].fields).data(), response.data());
  EXPECT_EQ(decode_bulk_header(response.get_view()), requests[1].fields);
  EXPECT_TRUE(verify_all_slices(response.get_view()));
  std::byte* last_fragment = response.data() + response.size() - 1400;
  std::swap_ranges(last_fragment - 1400, last_fragment, last_fragment);
  EXPECT_FALSE(verify_all_slices(response.get_view()));
}

TEST(AccountTable, RefusesOverdraftsAndUnknownAccounts) {
  AccountTable table(2, false);
  const Request debit{.account = 1, .amount = 6000, .operation = Operation::kDebit};
  EXPECT_EQ(table.apply_request(debit).balance, kInitialBalance - 6000);
  EXPECT_EQ(table.apply_request(debit).outcome, Outcome::kInsufficientFunds);
  EXPECT_EQ(table.apply_request({.account = 2}).outcome, Outcome::kUnknownAccount);
  EXPECT_EQ(table.compute_digest(), compute_update_digest(1, -6000));
  EXPECT_NE(table.compute_digest(), compute_update_digest(0, -6000));
}

TEST(AccountTable, ConcurrentDebitsSpendTheBalanceExactlyOnce) {
  AccountTable table(1, true);
  std::atomic<std::int64_t> debited = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      while (table.apply_request({.amount = 1, .operation = Operation::kDebit}).outcome == Outcome::kApplied)
        ++debited;
    });
  }
  threads.clear();
  EXPECT_EQ(debited, kInitialBalance);
}

TEST(ZipfDistribution, MatchesTheExactCumulativeDistribution) {
  constexpr int kSampleCount = 200'000;
  for (const auto& [rank_count, exponent] :
       {std::pair{1U, 1.0}, {40U, 2.0}, {1000U, 0.0}, {100'000U, 0.99}}) {
    const ZipfDistribution distribution(rank_count, exponent);
    Random random(1);
    std::vector<double> observed(rank_count);
    for (int index = 0; index < kSampleCount; ++index)
      observed.at(distribution.draw_rank(random)) += 1.0 / kSampleCount;
    std::vector<double> expected(rank_count);
    for (std::uint32_t rank = 0; rank < rank_count; ++rank) expected[rank] = std::pow(rank + 1, -exponent);
    std::partial_sum(observed.begin(), observed.end(), observed.begin());
    std::partial_sum(expected.begin(), expected.end(), expected.begin());
    for (std::uint32_t rank = 0; rank < rank_count; ++rank) {
      ASSERT_NEAR(observed[rank], expected[rank] / expected.back(), 0.005) << rank << " of " << rank_count;
    }
  }
}

TEST(RequestGenerator, CoversEveryAccountSizeAndOperation) {
  const RequestGenerator generator({.account_count = 100, .request_bytes = {32, 35}});
  std::set<std::uint32_t> accounts;
  std::map<std::pair<Operation, std::uint32_t>, int> counts;
  for (std::uint64_t sequence = 1; sequence <= 120'000; ++sequence) {
    const GeneratedCall call = generator.generate_call(make_call_id(5, sequence));
    accounts.insert(call.request.account);
    ++counts[{call.request.operation, call.request_bytes}];
  }
  EXPECT_EQ(accounts.size(), 100);
  EXPECT_EQ(counts.size(), 12);
  for (const auto& entry : counts) EXPECT_NEAR(entry.second, 10'000, 500);
}

TEST(ArrivalSchedule, KeepsItsRateAtIntervalsOfFewNanoseconds) {
  Random random(1);
  ArrivalSchedule schedule({}, 3e8, 0);
  EXPECT_NEAR(schedule.count_remaining(crpc::TimePoint(1ms)), 300'000, 1);
  for (int index = 0; index < 300'000; ++index) schedule.advance_by(random.draw_exponential(1));
  EXPECT_NEAR(to_microseconds(schedule.get_next_time().time_since_epoch()), 1000, 10);
}

TEST(LoadRecorder, CountsFailuresAsInfiniteLatencyAndLateCompletionsAsNoGoodput) {
  const LoadOptions options{.servers = {"server"}};
  LoadRecorder recorder(options, 1);
  const crpc::TimePoint start(10s);
  recorder.set_measured_interval(start, start + 1s);
  MessageEncoder encoder;
  const auto record_call = [&](crpc::Duration arrival, crpc::Duration latency,
                               std::uint64_t responding_call_id) {
    recorder.record_response({0, 0, start + arrival, start + arrival + latency}, {.call_id = 1}, kHeaderBytes,
                             encoder.encode_fields(Response{responding_call_id}, kHeaderBytes));
  };
  record_call(-2s, 1s, 1);
  for (int index = 0; index < 96; ++index) record_call(1ms, 100us, 1);
  record_call(999ms, 5ms, 1);
  record_call(1ms, 100us, 2);
  recorder.record_error({0, 0, start, start}, "queue_full");
  recorder.record_missed_arrivals(1);

  const nlohmann::json results = recorder.to_json();
  EXPECT_EQ(results["ok"], 98);
  EXPECT_EQ(results["wrong_responses"], 1);
  EXPECT_DOUBLE_EQ(results["calls_per_second"], 96);
  EXPECT_DOUBLE_EQ(results["failure_fraction"], 0.03);
  EXPECT_NEAR(results["p90_us"], 100, 2);
  EXPECT_EQ(results["p99_us"], kInfiniteLatencyUs);
}

TEST(LoadRecorder, CountsSuccessfulSlowCallsInTheFailureFraction) {
  const LoadOptions options{.servers = {"server"}, .timeline_interval = 1s};
  LoadRecorder recorder(options, 1);
  const crpc::TimePoint start(10s);
  recorder.set_measured_interval(start, start + 1s);
  MessageEncoder encoder;
  for (int index = 0; index < 3; ++index) {
    recorder.record_response({0, 0, start, start + 10ms}, {.call_id = 1, .is_slow = 1}, kHeaderBytes,
                             encoder.encode_fields(Response{1}, kHeaderBytes));
  }
  recorder.record_error({0, 0, start, start}, "server_overloaded");

  const nlohmann::json results = recorder.to_json();
  EXPECT_EQ(results["measured_ok"], 0);
  EXPECT_DOUBLE_EQ(results["failure_fraction"], 0.25);
  EXPECT_DOUBLE_EQ(results["timeline"][0]["failure_fraction"], 0.25);
}

TEST(Parsing, AcceptsRangesAndNamesInvalidValues) {
  EXPECT_EQ(SizeRange::parse("64").maximum, 64);
  EXPECT_EQ(SizeRange::parse("32-512").maximum, 512);
  EXPECT_THAT(parse_cpu_list("2-4,8"), testing::ElementsAre(2, 3, 4, 8));
  for (const std::string text : {"", "31", "64-32", "64-", "-64", "1e3", "99999999999"}) {
    EXPECT_THAT([&] { SizeRange::parse(text); },
                testing::ThrowsMessage<crpc::Error>(testing::HasSubstr("'" + text + "'")));
  }
}

}  // namespace
}  // namespace ledger
