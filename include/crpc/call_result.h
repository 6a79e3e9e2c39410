#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "crpc/address.h"
#include "crpc/buffer.h"
#include "crpc/status.h"
#include "crpc/types.h"

namespace crpc {

/// Where a call spent its time. Filled only with CallOptions::record_timing. The durations add up to the
/// call's latency; for a retrying session, each is the sum over all attempts.
struct CallTiming {
  Duration get_total() const {
    return queued + paced + network + handler + server_queued + response_queued + backoff + unattributed;
  }
  CallTiming& operator+=(const CallTiming& other);

  Duration queued{};   ///< Waiting for a connection, a slot or the congestion window.
  Duration paced{};    ///< Waiting for the datagram's departure time.
  Duration network{};  ///< On the wire, and recovering from losses.
  /// Handler start to its reply. For a deferred handler that has not replied, its time so far.
  Duration handler{};
  std::uint32_t retransmission_count = 0;
  std::uint32_t retry_count = 0;  ///< Attempts of a retrying session after the first.
  Duration server_queued{};       ///< Waiting in the server for other calls, before and after the handler.
  Duration response_queued{};     ///< The answer's arrival in the client's socket to its processing.
  Duration backoff{};             ///< Between the attempts of a retrying session.
  /// Time that the server has not accounted for. If a call ends unanswered, the network, the server's queue
  /// and an inline handler look alike; the timing of its resolution tells them apart.
  Duration unattributed{};
};

class Resolution;

namespace detail {

class ResolutionState;

/// An error message that is formatted only when it is read. `format` is a string literal that may use
/// {value} and {limit}.
struct ErrorText {
  const char* format = nullptr;
  std::uint64_t value = 0;
  std::uint64_t limit = 0;

  std::string format_message() const;
};

/// The outcome of a call. Its pointers are borrowed for the duration of the callback.
struct Completion {
  /// Returns a copy. A plain one loads `payload` as part of a vector, which stalls if it was just stored.
  Completion copy_fields() const {
    const std::byte* data = payload.data();
    std::size_t size = payload.size();
    asm("" : "+r"(data), "+r"(size));
    return {status, execution, {data, size}, storage, timing, error, error_code, is_retry_exhausted};
  }

  Status status = Status::kOk;
  Execution execution = Execution::kExecuted;
  ByteView payload{};               ///< The response, or the server's error message.
  const Buffer* storage = nullptr;  ///< If set, holds exactly `payload`.
  const CallTiming* timing = nullptr;
  ErrorText error{};
  std::uint32_t error_code = 0;
  /// A retrying session, in this process or behind a server that forwarded its result, has given up.
  bool is_retry_exhausted = false;
};

/// Returns the address in the error message of a redirect, or nothing for any other result.
std::optional<Address> parse_redirect(Status status, std::string_view message);

}  // namespace detail

/// The outcome of a call. As a callback's parameter it refers to the received datagram without a copy.
/// Moving or copying it makes it own its bytes, so it can be kept and passed between threads. A result
/// that lost its bytes to a move has Status::kOutcomeUnknown.
class CallResult {
 public:
  explicit CallResult(const detail::Completion& completion)
      : status(completion.status), execution(completion.execution), completion_(completion.copy_fields()) {}
  CallResult(const CallResult& other);
  CallResult& operator=(const CallResult& other);
  CallResult(CallResult&& other) noexcept
      : status(other.status),
        execution(other.execution),
        completion_(other.completion_),
        resolution_(std::move(other.resolution_)) {
    if (completion_.storage != &other.payload_storage_) {
      copy_borrowed_bytes();
      return;
    }
    payload_storage_ = std::move(other.payload_storage_);
    timing_storage_ = std::move(other.timing_storage_);
    completion_.storage = &payload_storage_;
    other.status = other.completion_.status = Status::kOutcomeUnknown;
    other.execution = other.completion_.execution = Execution::kUnknown;
    other.completion_.payload = {};
    other.completion_.timing = nullptr;
    other.completion_.error.format = "the CallResult was moved from";
    other.completion_.error_code = 0;
  }
  CallResult& operator=(CallResult&& other) noexcept;
  ~CallResult() = default;

  Status status;
  Execution execution;

  bool is_ok() const { return status == Status::kOk; }
  /// Returns the response, or no bytes after an error. The view lives as long as this object.
  ByteView response() const& { return is_ok() ? completion_.payload : ByteView{}; }
  ByteView response() const&& = delete;  // The view would dangle: store the CallResult in a variable.
  /// Returns the response as a Buffer. A response of more than one datagram is not copied.
  Buffer share_response() const;
  /// Returns the cause of the failure with the value and limit concerned, or "" after success.
  std::string get_error_message() const;
  /// Returns the code that the handler passed to ServerCall::fail or refuse, or 0.
  std::uint32_t get_error_code() const { return completion_.error_code; }
  /// Returns the address that the handler passed to ServerCall::redirect, or nothing.
  std::optional<Address> get_redirect_address() const {
    return detail::parse_redirect(status, as_text(completion_.payload));
  }
  CallTiming get_timing() const { return completion_.timing != nullptr ? *completion_.timing : CallTiming{}; }
  /// Returns the final outcome of a blocking or awaited call, which follows if this one is unknown. The
  /// handle is empty without CallOptions::track_resolution.
  Resolution get_resolution() const;

  /// For adapters that forward a result to a CallCallback.
  const detail::Completion& get_completion() const { return completion_; }

 private:
  friend class detail::ResolutionState;

  /// Makes `completion_` refer to this object's own storage.
  void copy_borrowed_bytes();

  detail::Completion completion_;
  Buffer payload_storage_;
  Buffer timing_storage_;
  std::shared_ptr<detail::ResolutionState> resolution_;
};

}  // namespace crpc
