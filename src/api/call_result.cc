#include "crpc/call_result.h"

#include <fmt/format.h>

namespace crpc {

std::string detail::ErrorText::format_message() const {
  return fmt::format(fmt::runtime(format), fmt::arg("value", value), fmt::arg("limit", limit));
}

CallResult::CallResult(const CallResult& other)
    : status(other.status),
      execution(other.execution),
      completion_(other.completion_),
      resolution_(other.resolution_) {
  copy_borrowed_bytes();
}

CallResult& CallResult::operator=(const CallResult& other) { return *this = CallResult(other); }

CallResult& CallResult::operator=(CallResult&& other) noexcept {
  CallResult moved(std::move(other));  // `other` may borrow from this object.
  std::destroy_at(this);
  std::construct_at(this, std::move(moved));
  return *this;
}

void CallResult::copy_borrowed_bytes() {
  payload_storage_ =
      completion_.storage != nullptr ? *completion_.storage : Buffer::copy_from(completion_.payload);
  completion_.payload = payload_storage_.get_view();
  completion_.storage = &payload_storage_;
  if (completion_.timing != nullptr) {
    timing_storage_ = Buffer(sizeof(CallTiming));
    completion_.timing = new (timing_storage_.data()) CallTiming(*completion_.timing);
  }
}

Buffer CallResult::share_response() const {
  return is_ok() && completion_.storage != nullptr ? *completion_.storage : Buffer::copy_from(response());
}

std::string CallResult::get_error_message() const {
  if (is_ok()) return {};
  if (completion_.error.format != nullptr) return completion_.error.format_message();
  return std::string(completion_.payload.empty() ? to_string(status) : as_text(completion_.payload));
}

CallTiming& CallTiming::operator+=(const CallTiming& other) {
  queued += other.queued;
  paced += other.paced;
  network += other.network;
  handler += other.handler;
  retransmission_count += other.retransmission_count;
  retry_count += other.retry_count;
  server_queued += other.server_queued;
  response_queued += other.response_queued;
  backoff += other.backoff;
  unattributed += other.unattributed;
  return *this;
}

}  // namespace crpc
