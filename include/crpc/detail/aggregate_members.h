#pragma once

// Inspects the bases and members of an aggregate through the initializers that it accepts. Each element of an
// array takes an initializer.

#include <algorithm>
#include <cstddef>
#include <type_traits>
#include <utility>

namespace crpc::detail {

/// Bounds the compile time.
inline constexpr std::size_t kMaxInitializerCount = 1024;

template <class Member>
using AnyMember = std::true_type;

/// Converts to any `Member`, and reports `Predicate<Member>` through `noexcept`. A deleted conversion would
/// not do: Clang 14 then tries the first member of `Member` instead.
template <template <class> class Predicate, std::size_t kIndex = 0>
struct MemberInitializer {
  template <class Member>
  operator Member() noexcept(Predicate<Member>::value);  // NOLINT(google-explicit-constructor)
};

template <class Aggregate, std::size_t... kIndexes>
constexpr bool accepts_initializers(std::index_sequence<kIndexes...> /*indexes*/) {
  return requires { Aggregate{MemberInitializer<AnyMember, kIndexes>{}...}; };
}

template <class Aggregate, template <class> class Predicate, std::size_t... kIndexes>
constexpr bool is_initialization_noexcept(std::index_sequence<kIndexes...> /*indexes*/) {
  return requires { requires noexcept(Aggregate{MemberInitializer<Predicate, kIndexes>{}...}); };
}

/// Finds by bisection how many initializers, from `kMin` to `kMax`, an aggregate accepts.
template <class Aggregate, std::size_t kMin = 0,
          std::size_t kMax = std::min<std::size_t>(8 * sizeof(Aggregate), kMaxInitializerCount)>
constexpr std::size_t count_initializers() {
  constexpr std::size_t kMiddle = (kMin + kMax + 1) / 2;
  if constexpr (kMin == kMax) {
    return kMin;
  } else if constexpr (accepts_initializers<Aggregate>(std::make_index_sequence<kMiddle>{})) {
    return count_initializers<Aggregate, kMiddle, kMax>();
  } else {
    return count_initializers<Aggregate, kMin, kMiddle - 1>();
  }
}

template <class Aggregate>
using MemberIndexes = std::make_index_sequence<count_initializers<Aggregate>()>;

/// Whether `Predicate` holds for the members after those of `kIndexes`. In braces, one initializer skips a
/// whole array. The check ends at a member that accepts no such initializer.
template <class Aggregate, template <class> class Predicate, std::size_t... kIndexes>
constexpr bool check_braced_members(std::index_sequence<kIndexes...> /*indexes*/) {
  using Probe = MemberInitializer<Predicate>;
  using Control = MemberInitializer<AnyMember>;
  if constexpr (requires { Aggregate{{MemberInitializer<AnyMember, kIndexes>{}}..., Control{}}; }) {
    constexpr bool kHolds = requires {
      requires noexcept(Aggregate{{MemberInitializer<AnyMember, kIndexes>{}}..., Probe{}}) ==
          noexcept(Aggregate{{MemberInitializer<AnyMember, kIndexes>{}}..., Control{}});
    };
    return kHolds &&
           check_braced_members<Aggregate, Predicate>(std::make_index_sequence<sizeof...(kIndexes) + 1>{});
  }
  return true;
}

/// Whether `Predicate` holds for each member that can be enumerated.
template <class Aggregate, template <class> class Predicate>
constexpr bool check_members() {
  if constexpr (count_initializers<Aggregate>() == kMaxInitializerCount) {
    if (!check_braced_members<Aggregate, Predicate>(std::index_sequence<>{})) return false;
  }
  return is_initialization_noexcept<Aggregate, Predicate>(MemberIndexes<Aggregate>{}) ==
         is_initialization_noexcept<Aggregate, AnyMember>(MemberIndexes<Aggregate>{});
}

/// Whether members follow those of `kIndexes`. count_initializers stops at its limit, and at a member whose
/// own constructor template makes the conversion ambiguous.
template <class Aggregate, std::size_t... kIndexes>
constexpr bool has_further_members(std::index_sequence<kIndexes...> /*indexes*/) {
  constexpr bool kAcceptsEmptyList = requires { Aggregate{MemberInitializer<AnyMember, kIndexes>{}..., {}}; };
  return kAcceptsEmptyList || requires {
    Aggregate{MemberInitializer<AnyMember, kIndexes>{}..., {MemberInitializer<AnyMember>{}}};
  };
}

/// Whether check_braced_members reaches the end of `Aggregate`.
template <class Aggregate, std::size_t... kIndexes>
constexpr bool can_check_braced_members(std::index_sequence<kIndexes...> /*indexes*/) {
  using Control = MemberInitializer<AnyMember>;
  if constexpr (requires { Aggregate{{MemberInitializer<AnyMember, kIndexes>{}}..., Control{}}; }) {
    return can_check_braced_members<Aggregate>(std::make_index_sequence<sizeof...(kIndexes) + 1>{});
  } else {
    constexpr bool kReachesEnd = requires { Aggregate{{MemberInitializer<AnyMember, kIndexes>{}}...}; };
    constexpr bool kAcceptsList = requires { Aggregate{{MemberInitializer<AnyMember, kIndexes>{}}..., {}}; };
    constexpr bool kAcceptsValue = requires {
      Aggregate{{MemberInitializer<AnyMember, kIndexes>{}}..., {Control{}}};
    };
    return kReachesEnd && !kAcceptsList && !kAcceptsValue;
  }
}

/// Whether check_members sees every member.
template <class Aggregate>
constexpr bool can_check_all_members() {
  if constexpr (count_initializers<Aggregate>() == kMaxInitializerCount) {
    return can_check_braced_members<Aggregate>(std::index_sequence<>{});
  } else {
    return accepts_initializers<Aggregate>(MemberIndexes<Aggregate>{}) &&
           !has_further_members<Aggregate>(MemberIndexes<Aggregate>{});
  }
}

}  // namespace crpc::detail
