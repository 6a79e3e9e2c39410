#include "core/server/admission_controller.h"

#include <gtest/gtest.h>

#include "util/clock.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

class AdmissionControllerTest : public ::testing::Test, public Clock {
 public:
  static constexpr std::size_t kTransferBytes = 1'000'000;

  TimePoint get_time() const override { return now; }

  /// Lets 1 ms pass. The call has a budget of 100 ms.
  RefusalReason receive_call(Duration wait, std::size_t request_bytes = 32, bool is_overtaking = false) {
    now += 1ms;
    admission.begin_packet(connection, now - wait, is_overtaking, now);
    const RefusalReason reason = admission.check_call(connection, method, request_bytes, 100ms);
    if (reason == RefusalReason::kNone) {
      method.next_sample_time = now;
      admission.record_run(method, 1);
    }
    admission.end_packet(connection);
    return reason;
  }

  TimePoint now{1h};
  BlockPool pool{0};
  Counter used_bytes;
  ServerMemory memory{pool, used_bytes, std::size_t{1} << 30};
  BatchDelayController batch_delay{1ms};
  TransferTurns turns;
  AdmissionController admission{*this, memory, batch_delay, turns};
  ServerConnection connection{1};
  RegisteredMethod method;
};

TEST_F(AdmissionControllerTest, OvertakingPacketsDoNotHideTheQueue) {
  for (int count = 0; count < 100; ++count) {
    receive_call(90ms);
    ASSERT_EQ(receive_call(0ms, 32, true), RefusalReason::kNone);
  }
  EXPECT_EQ(receive_call(50ms), RefusalReason::kOverloaded);
}

TEST_F(AdmissionControllerTest, OvertakingPacketsAreChargedToTheirConnection) {
  method.record_inline_time(1ms);
  for (int count = 0; count < 200; ++count) receive_call(0ms, 32, true);
  EXPECT_FALSE(connection.time_share.is_light(now));
}

TEST_F(AdmissionControllerTest, OverloadRefusesTransfersOnlyBeyondTheirShare) {
  receive_call(0ms);
  for (int count = 0; count < 200; ++count) receive_call(90ms);
  ASSERT_EQ(receive_call(50ms), RefusalReason::kOverloaded);
  method.record_inline_time(30ms);
  EXPECT_EQ(receive_call(50ms, kTransferBytes), RefusalReason::kNone);
  EXPECT_GT(connection.transfer_packet_count, 0);
  EXPECT_EQ(receive_call(50ms, kTransferBytes), RefusalReason::kOverloaded);
}

TEST_F(AdmissionControllerTest, OverloadLetsEachMethodRunOncePerSecond) {
  for (int count = 0; count < 200; ++count) receive_call(90ms);
  int run_count = 0;
  for (int count = 0; count < 2500; ++count) run_count += receive_call(50ms) == RefusalReason::kNone ? 1 : 0;
  EXPECT_EQ(run_count, 3);
}

TEST_F(AdmissionControllerTest, FewLateResponsesDoNotLimitDeferredCalls) {
  for (int count = 0; count < 500; ++count) {
    now += 1ms;
    method.deferral_limiter.add_call();
    method.deferral_limiter.record_response(count % 10 == 0 ? now : now + 1ms, now);
  }
  EXPECT_EQ(receive_call(0ms), RefusalReason::kNone);
}

}  // namespace
}  // namespace crpc::detail
