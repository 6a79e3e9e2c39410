#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "crpc/call_options.h"

namespace crpc {
namespace detail {
class InterceptingSession;
}  // namespace detail

/// A call that is about to be submitted, as a ClientInterceptor sees it. Valid until the interceptor returns.
class ClientCall {
 public:
  ClientCall(const ClientCall&) = delete;
  ClientCall& operator=(const ClientCall&) = delete;
  ~ClientCall() = default;

  MethodId get_method() const { return method_; }
  ByteView request() const { return request_; }
  /// Returns the service that the session calls, such as one shard, or "" for an unnamed session.
  std::string_view get_service_name() const { return service_name_; }
  /// Returns the caller's metadata with the changes so far. The view is valid until set_metadata.
  MetadataView get_metadata() const { return options_.metadata; }

  /// Adds or replaces an entry. Throws Error as Metadata::set.
  void set_metadata(std::string_view key, std::string_view value) {
    if (!metadata_) options_.metadata = metadata_.emplace(options_.metadata);
    metadata_->set(key, value);
    options_.metadata = *metadata_;
  }
  /// Sets CallOptions::record_timing, as for a sampled trace.
  void enable_timing() { options_.record_timing = true; }
  /// `observer` gets the call's result once, before the caller does and on the same thread. It must not
  /// throw. It does not run if the submission throws, nor for a resolution.
  void add_completion_observer(OnceCallback<const CallResult&> observer) {
    observers_.push_back(std::move(observer));
  }

 private:
  friend class detail::InterceptingSession;

  ClientCall(MethodId method, ByteView request, std::string_view service_name, CallOptions options)
      : method_(method), request_(request), service_name_(service_name), options_(std::move(options)) {}

  MethodId method_;
  ByteView request_;
  std::string_view service_name_;
  CallOptions options_;
  std::optional<Metadata> metadata_;
  std::vector<std::function<void(const CallResult&)>> observers_;
};

/// Runs once for each call of the application, however often that is retried, on the thread that submits or
/// awaits it. An exception reaches the caller, and the call is not submitted. It does not see the calls of a
/// stream, or those that replication makes by itself.
using ClientInterceptor = ConcurrentCallback<ClientCall&>;

}  // namespace crpc
