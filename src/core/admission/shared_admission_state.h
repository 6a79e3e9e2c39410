#pragma once

#include "core/admission/retry_schedule.h"
#include "core/admission/tracked_transfer.h"

namespace crpc::detail {

/// The part of admission control that describes a whole server. Thread-safe.
struct SharedAdmissionState {
  explicit SharedAdmissionState(std::size_t thread_count) : retries(thread_count) {}

  RetrySchedule retries;
  TransferBacklog pushes;
  TransferBacklog pulls;
};

}  // namespace crpc::detail
