#pragma once

#include <map>

#include "core/path/name_state.h"
#include "testing/scheduler.h"
#include "util/clock.h"

namespace crpc::detail {

/// The DNS of a simulation. A lookup returns the record as of its start.
class VirtualResolver final : public Resolver {
 public:
  /// Both outlive the resolver, or its call to detach_simulation.
  VirtualResolver(Scheduler& scheduler, std::uint64_t& lookup_count)
      : scheduler_(&scheduler), lookup_count_(lookup_count) {}

  /// A ServerName can outlive its simulation. Its lookups then fail.
  void detach_simulation() { scheduler_ = nullptr; }

  TimePoint get_time() const override { return scheduler_ != nullptr ? scheduler_->get_time() : TimePoint{}; }

  void start_lookup(const std::string& name, const Callback& callback) override {
    if (scheduler_ == nullptr) return callback({});
    ++lookup_count_;
    scheduler_->schedule_task(add_saturating(get_time(), latency),
                              [this, addresses = records[name], callback] {
                                callback(addresses);
                                scheduler_->invalidate_due_times();
                              });
  }

  std::map<std::string, std::vector<Address>> records;
  Duration latency = std::chrono::milliseconds(1);

 private:
  Scheduler* scheduler_;
  std::uint64_t& lookup_count_;
};

}  // namespace crpc::detail
