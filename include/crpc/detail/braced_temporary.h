#pragma once

#include <concepts>
#include <type_traits>

#include "crpc/call_options.h"

// GCC 12 destroys the members of a braced aggregate twice if it is a temporary in a `co_await` expression.
// The awaitable calls have deleted overloads that match such arguments, if a member can own memory.
namespace crpc::detail {

#if defined(__GNUC__) && !defined(__clang__) && __GNUC__ < 13
inline constexpr bool kDestroysBracedMembersTwice = true;
#else
inline constexpr bool kDestroysBracedMembersTwice = false;
#endif

/// Matches the type that a forwarding reference deduces for a temporary `Aggregate`.
template <class Argument, class Aggregate>
concept OwningTemporary = kDestroysBracedMembersTwice && std::same_as<Argument, Aggregate> &&
    std::is_aggregate_v<Aggregate> && !std::is_trivially_destructible_v<Aggregate>;

/// Converts from any value, and from `{}` only if `kIsOptional`.
template <bool kIsOptional>
struct AnyInitializer {
  AnyInitializer() requires kIsOptional;
  template <class Value>
  requires kDestroysBracedMembersTwice AnyInitializer(
      const Value& value);  // NOLINT(google-explicit-constructor)
};

/// Has the members of CallOptions, but converts only from a braced list that sets `on_resolution`. An
/// overload with this parameter makes that list ambiguous, and lets the harmless ones compile.
struct BracedOnResolution {
  AnyInitializer<true> timeout, deadline, priority, record_timing;
  AnyInitializer<false> on_resolution;
  AnyInitializer<true> track_resolution, wait_for_ready, metadata;
};

}  // namespace crpc::detail
