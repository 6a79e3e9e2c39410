#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "crpc/callback.h"

namespace crpc {

class ServerCall;

/// Where a handler runs.
enum class Dispatch : std::uint8_t {
  kInline,      ///< On the endpoint thread that received the call. The handler must not block.
  kWorkerPool,  ///< On a worker thread of a Server. The handler may block.
};

/// The callers of a method, by ServerCall::get_identity.
class IdentitySet {
 public:
  IdentitySet() = delete;  // `{}` is ambiguous: pass an empty vector, or make_unrestricted().
  /// Contains only `names`, and so no caller if it is empty. Throws Error for an invalid key name.
  IdentitySet(std::vector<std::string> names);  // NOLINT(google-explicit-constructor)
  IdentitySet(std::initializer_list<std::string> names) : IdentitySet(std::vector(names)) {}

  /// Returns the set of every caller.
  static IdentitySet make_unrestricted() {
    IdentitySet identities{std::vector<std::string>()};
    identities.is_restricted_ = false;
    return identities;
  }

  bool is_restricted() const { return is_restricted_; }
  bool contains(std::string_view identity) const {
    return !is_restricted_ || std::find(names_.begin(), names_.end(), identity) != names_.end();
  }

 private:
  std::vector<std::string> names_;
  bool is_restricted_ = false;
};

struct MethodOptions {
  /// Labels the method in the server's metrics and error messages.
  std::string name{};
  Dispatch dispatch = Dispatch::kInline;
  /// Other callers get Status::kPermissionDenied with Execution::kNotExecuted.
  IdentitySet allowed_identities = IdentitySet::make_unrestricted();
  /// The name from which the method's id is derived, and the default of `name`. Registration throws Error if
  /// the id is another one.
  std::string full_name{};
  /// The size of the largest response, or zero if it is unknown. A call reserves that much of
  /// Limits::max_server_memory_bytes until it is answered, or is refused. Without it, the responses of
  /// the running calls can exceed the limit.
  std::size_t max_response_bytes = 0;
};

/// Runs on the endpoint's thread for each call that `allowed_identities` admits, before the handler or the
/// worker queue. The handler runs unless the interceptor answers `call`, moves it or throws; an exception
/// refuses the call with Status::kHandlerError. To see the outcome, use ServerCall::add_reply_observer.
class Interceptor : public ConcurrentCallback<ServerCall&> {
 public:
  Interceptor() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  Interceptor(std::nullptr_t) {}
  /// `callable` must return void, because a value such as `false` would refuse nothing.
  template <class Callable>
  requires(!std::same_as<Callable, Interceptor> &&
           std::is_void_v<std::invoke_result_t<Callable&, ServerCall&>>) Interceptor(Callable callable)
      : ConcurrentCallback(std::move(callable)) {}
  // NOLINTEND(google-explicit-constructor)
};

}  // namespace crpc
