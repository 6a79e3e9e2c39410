#include "core/congestion/congestion_controller.h"

#include <atomic>

#include "crpc/detail/congestion_control.h"

namespace crpc::detail {
namespace {

std::atomic<CongestionControl> selected_control = CongestionControl::kQueueBudget;

class UnlimitedController final : public CongestionController {
 public:
  bool has_fixed_timer() const override { return true; }
};

}  // namespace

void set_congestion_control(CongestionControl control) { selected_control = control; }

std::unique_ptr<CongestionController> make_congestion_controller() {
  switch (selected_control) {
    case CongestionControl::kTimely:
      return make_timely_controller();
    case CongestionControl::kNone:
      return std::make_unique<UnlimitedController>();
    default:
      return make_queue_budget_controller();
  }
}

}  // namespace crpc::detail
