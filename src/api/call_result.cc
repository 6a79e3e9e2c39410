#include "crpc/call_result.h"

#include <fmt/format.h>

namespace crpc {

std::string detail::ErrorText::format_message() const {
  return fmt::format(fmt::runtime(format), fmt::arg("value", value), fmt::arg("limit", limit));
}

CallResult::CallResult(const CallResult& other) : CallResult(other.completion_) { *this = other; }

CallResult& CallResult::operator=(const CallResult& other) {
  if (this == &other) return *this;
  status = other.status;
  execution = other.execution;
  completion_ = other.completion_;
  resolution_ = other.resolution_;
  payload_storage_ =
      completion_.storage != nullptr ? *completion_.storage : Buffer::copy_from(completion_.payload);
  completion_.payload = payload_storage_.get_view();
  completion_.storage = &payload_storage_;
  if (completion_.timing != nullptr) {
    timing_storage_ = Buffer(sizeof(CallTiming));
    completion_.timing = new (timing_storage_.data()) CallTiming(*completion_.timing);
  }
  return *this;
}

CallResult::CallResult(CallResult&& other) noexcept : CallResult(other.completion_) {
  *this = std::move(other);
}

CallResult& CallResult::operator=(CallResult&& other) noexcept {
  const bool is_borrowed = other.completion_.storage != &other.payload_storage_;
  if (is_borrowed || this == &other) return *this = other;
  status = other.status;
  execution = other.execution;
  completion_ = std::exchange(other.completion_, {.status = status, .execution = execution});
  completion_.storage = &payload_storage_;
  payload_storage_ = std::move(other.payload_storage_);
  timing_storage_ = std::move(other.timing_storage_);
  resolution_ = std::move(other.resolution_);
  return *this;
}

Buffer CallResult::share_response() const {
  return is_ok() && completion_.storage != nullptr ? *completion_.storage : Buffer::copy_from(response());
}

std::string CallResult::get_error_message() const {
  if (is_ok()) return {};
  if (completion_.error.format != nullptr) return completion_.error.format_message();
  return std::string(completion_.payload.empty() ? to_string(status) : as_text(completion_.payload));
}

}  // namespace crpc
