#pragma once

#include <array>
#include <cstddef>
#include <memory>

namespace crpc::detail {

/// A secret from which connections resume, or from which further such secrets follow.
struct ResumptionSecret {
  ~ResumptionSecret();

  std::array<std::byte, 32> bytes{};
};

struct StoredSecretDeleter {
  void operator()(ResumptionSecret* secret) const;
};

/// A secret that is zero in a forked child, because the parent's later erasure would not reach that copy.
using StoredSecret = std::unique_ptr<ResumptionSecret, StoredSecretDeleter>;

/// Thread-safe.
StoredSecret store_secret(const ResumptionSecret& secret);

}  // namespace crpc::detail
