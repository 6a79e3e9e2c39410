#pragma once

#include <cstdint>
#include <optional>

namespace crpc::detail {

/// A GSO batch, or a single datagram, whose delivery MtuSearch needs to know.
struct MtuProbe {
  std::uint16_t datagram_bytes;
  std::uint8_t datagram_count;

  friend bool operator==(const MtuProbe&, const MtuProbe&) = default;
};

/// Packetization layer path MTU discovery (RFC 8899) for one direction of a path. Sizes are UDP payload
/// bytes.
///
/// A search confirms the current size, and falls back to kBaseBytes if that fails. It then raises the size as
/// far as probes are delivered, and last tests whether the path delivers GSO batches.
class MtuSearch {
 public:
  /// BASE_PLPMTU: fits the minimum MTU of IPv6.
  static constexpr std::uint16_t kBaseBytes = 1200;
  /// MAX_PROBES: a probe fails after this many losses in a row.
  static constexpr std::uint8_t kMaxProbeCount = 3;

  /// Assumes that the path delivers `initial_bytes`, also in GSO batches. No size is below `min_bytes`.
  MtuSearch(std::uint16_t initial_bytes, std::uint16_t min_bytes)
      : datagram_bytes_(initial_bytes), min_bytes_(min_bytes) {}

  std::uint16_t get_datagram_bytes() const { return datagram_bytes_; }
  bool allows_gso() const { return allows_gso_; }
  bool is_running() const { return phase_ != Phase::kIdle; }

  /// Starts or restarts a search up to `max_bytes`. A larger current size drops to that at once.
  void start_search(std::uint16_t max_bytes);
  /// Returns the probe that the search waits for, or nothing if it is not running.
  std::optional<MtuProbe> get_probe() const;
  void record_delivery();
  /// Call it only if a later, smaller datagram was delivered: an outage says nothing about sizes.
  void record_loss();

 private:
  enum class Phase : std::uint8_t {
    kIdle,
    kConfirm,    ///< The current size.
    kIncrement,  ///< One byte more, which ends the search on a path that has not changed.
    kRaise,      ///< `max_bytes_`, then bisection.
    kReconfirm,  ///< The current size after a failed step, because the MTU can fall during a search.
    kGso,
  };

  void begin_phase(Phase phase, int probe_bytes);

  std::uint16_t datagram_bytes_;
  std::uint16_t min_bytes_;
  /// The largest size that may still be delivered.
  std::uint16_t max_bytes_ = 0;
  std::uint16_t probe_bytes_ = 0;
  Phase phase_ = Phase::kIdle;
  std::uint8_t loss_count_ = 0;
  bool allows_gso_ = true;
};

}  // namespace crpc::detail
