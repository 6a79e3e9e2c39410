#include "transport/fault_model.h"

#include <bit>
#include <map>

#include "unit/transport/transport_fixture.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

constexpr int kSampleCount = 400000;

std::vector<FaultDecision> draw_decisions(const FaultOptions& options) {
  FaultModel model(options);
  std::vector<FaultDecision> decisions(kSampleCount);
  for (FaultDecision& decision : decisions) decision = model.decide_faults({});
  return decisions;
}

template <class Predicate>
double compute_fraction(const std::vector<FaultDecision>& decisions, Predicate predicate) {
  return static_cast<double>(std::count_if(decisions.begin(), decisions.end(), predicate)) / kSampleCount;
}

TEST(FaultOptions, ParsesEveryItem) {
  const auto options = FaultOptions::parse(
      "loss=0.01, Burst = "
      "4,duplicate=1e-3,corrupt=0.002,reorder=0.03,reorder-us=50,delay-us=20,jitter-us=0.5,\r\n");
  EXPECT_EQ(options.loss, 0.01);
  EXPECT_EQ(options.burst_length, 4);
  EXPECT_EQ(options.duplicate, 0.001);
  EXPECT_EQ(options.corrupt, 0.002);
  EXPECT_EQ(options.reorder, 0.03);
  EXPECT_EQ(options.reorder_delay, 50us);
  EXPECT_EQ(options.delay, 20us);
  EXPECT_EQ(options.jitter, 500ns);
}

TEST(FaultOptions, IsEnabledOnlyIfADatagramCanBeAffected) {
  for (const char* text : {"", "loss=0", "burst=4,reorder-us=10"}) {
    EXPECT_FALSE(FaultOptions::parse(text).is_enabled()) << text;
  }
  for (const char* text : {"loss=1", "duplicate=1", "corrupt=1", "reorder=1", "delay-us=1", "jitter-us=1"}) {
    EXPECT_TRUE(FaultOptions::parse(text).is_enabled()) << text;
  }
}

TEST(FaultOptions, NamesTheCauseOfAnError) {
  const std::map<std::string, std::string> expected_errors{
      {"loss", "\"loss\" has no value"},
      {"los=0.1", "unknown fault option \"los\"; the options are loss, burst"},
      {"loss=1%", "loss is \"1%\", which is not a number"},
      {"loss=1.5", "loss is 1.5; it must be from 0 to 1"},
      {"loss=nan", "loss is nan"},
      {"loss=0.1,loss=0.2", "loss is given twice"},
      {"burst=0", "burst is 0; it must be from 1"},
      {"delay-us=1e300", "delay-us is 1e+300; it must be from 0 to 86400000000"},
  };
  for (const auto& entry : expected_errors) {
    EXPECT_THAT([&] { FaultOptions::parse(entry.first); }, ThrowsErrorWith(entry.second));
  }
  EXPECT_THAT([] { FaultModel({.jitter = -2us}); }, ThrowsErrorWith("jitter-us is -2"));
}

TEST(FaultModel, DependsOnlyOnItsOptions) {
  const auto decisions = draw_decisions({.loss = 0.1, .jitter = 1ms, .seed = 7});
  EXPECT_TRUE(decisions == draw_decisions({.loss = 0.1, .jitter = 1ms, .seed = 7}));
  EXPECT_FALSE(decisions == draw_decisions({.loss = 0.1, .jitter = 1ms, .seed = 8}));
}

TEST(FaultModel, MatchesLossRateAndBurstLength) {
  struct Case {
    double loss;
    double burst_length;
    double expected_burst_length;
  };
  for (const Case& test :
       {Case{0.01, 1, 1.01}, {0.5, 1, 2}, {0.1, 4, 4}, {0.9, 2, 10}, {1, 4, kSampleCount}}) {
    double drop_count = 0;
    double burst_count = 0;
    bool was_dropped = false;
    for (const FaultDecision& decision :
         draw_decisions({.loss = test.loss, .burst_length = test.burst_length})) {
      if (decision.drop) ++drop_count;
      if (decision.drop && !was_dropped) ++burst_count;
      was_dropped = decision.drop;
    }
    EXPECT_NEAR(drop_count / kSampleCount, test.loss, test.loss * 0.05);
    EXPECT_NEAR(drop_count / burst_count, test.expected_burst_length, test.expected_burst_length * 0.05);
  }
}

TEST(FaultModel, MatchesDeliveryFaultRates) {
  const auto decisions = draw_decisions({.duplicate = 0.1,
                                         .corrupt = 0.2,
                                         .reorder = 0.3,
                                         .reorder_delay = 100us,
                                         .delay = 20us,
                                         .jitter = 10us});
  const auto compute_delay_fraction = [&](Duration minimum, Duration maximum) {
    return compute_fraction(
        decisions, [=](const auto& entry) { return entry.delay >= minimum && entry.delay <= maximum; });
  };
  EXPECT_EQ(compute_fraction(decisions, std::mem_fn(&FaultDecision::drop)), 0);
  EXPECT_NEAR(compute_fraction(decisions, std::mem_fn(&FaultDecision::duplicate)), 0.1, 0.005);
  EXPECT_NEAR(compute_fraction(decisions, std::mem_fn(&FaultDecision::corrupt)), 0.2, 0.005);
  EXPECT_EQ(compute_delay_fraction(20us, 130us), 1);
  EXPECT_NEAR(compute_delay_fraction(20us, 25us), 0.35, 0.005);
  EXPECT_NEAR(compute_delay_fraction(120us, 130us), 0.3, 0.005);
}

TEST(FaultModel, CorruptsOneBitAtAnyPosition) {
  FaultModel model({});
  std::uint64_t flipped_bits = 0;
  for (int index = 0; index < 2000; ++index) {
    std::uint64_t datagram = 0;
    model.corrupt_datagram(std::as_writable_bytes(std::span(&datagram, 1)));
    ASSERT_EQ(std::popcount(datagram), 1);
    flipped_bits |= datagram;
  }
  EXPECT_EQ(std::popcount(flipped_bits), 64);
}

}  // namespace
}  // namespace crpc::detail
