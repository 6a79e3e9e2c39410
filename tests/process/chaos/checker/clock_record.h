#pragma once

#include <algorithm>
#include <vector>

#include "checker/record_files.h"

namespace chaos {

/// Bounds the time of a reference clock at each time of a client's clock, so that the calls of clients on
/// separate machines can be ordered. A row is one probe, in order of arrival: the client sent it at
/// `sent_ns`, and at `received_ns` got an answer with `reference_ns`. Without the file, both clocks are the
/// same.
class ClockRecord {
 public:
  explicit ClockRecord(const Path& path) {
    if (!std::filesystem::exists(path)) return;
    for (CsvReader reader(path, "sent_ns,reference_ns,received_ns"); reader.read_row();) {
      probes_.push_back({reader.read_integer<std::int64_t>(), reader.read_integer<std::int64_t>(),
                         reader.read_integer<std::int64_t>()});
    }
    if (probes_.empty()) throw std::runtime_error(path.string() + " has no probe");
  }

  std::int64_t compute_earliest_ns(std::int64_t time_ns) const {
    if (probes_.empty()) return time_ns;
    const Probe& probe = find_probe(time_ns);
    const std::int64_t elapsed_ns = time_ns - probe.received_ns;
    return probe.reference_ns + elapsed_ns - std::abs(elapsed_ns) / kMaxDriftDivisor;
  }

  std::int64_t compute_latest_ns(std::int64_t time_ns) const {
    if (probes_.empty()) return time_ns;
    const Probe& probe = find_probe(time_ns);
    const std::int64_t elapsed_ns = time_ns - probe.sent_ns;
    return probe.reference_ns + elapsed_ns + std::abs(elapsed_ns) / kMaxDriftDivisor;
  }

 private:
  /// NTP changes the rate of each of the two clocks by at most 500 ppm.
  static constexpr std::int64_t kMaxDriftDivisor = 1000;

  struct Probe {
    std::int64_t sent_ns;
    std::int64_t reference_ns;
    std::int64_t received_ns;
  };

  /// Every probe gives valid bounds. A recent one has the least drift.
  const Probe& find_probe(std::int64_t time_ns) const {
    const auto next = std::ranges::upper_bound(probes_, time_ns, {}, &Probe::received_ns);
    return next == probes_.begin() ? *next : *std::prev(next);
  }

  std::vector<Probe> probes_;
};

}  // namespace chaos
