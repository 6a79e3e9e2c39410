#pragma once

#include <cassert>

/// States an invariant or a precondition that no received datagram can break. It is checked in every build
/// without NDEBUG. Unlike assert, it keeps the variables of `condition` in use in the other builds.
#ifdef NDEBUG
#define CRPC_ASSERT(condition) static_cast<void>(sizeof((condition) ? 1 : 0))
#else
#define CRPC_ASSERT(condition) assert(condition)
#endif
