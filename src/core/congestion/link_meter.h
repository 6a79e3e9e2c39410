#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "core/congestion/link_load.h"

namespace crpc::detail {

/// Packets of cwnd-limited flows that an endpoint has yet to add to its LinkMeter.
struct LoadReport {
  enum Direction : std::uint8_t { kReceived, kSent };

  std::array<std::size_t, 2> byte_counts{};
  /// The sum of each packet's size times the rate of its flow.
  double weighted_rate_sum = 0;
  /// The part of that which is due to repeated answers.
  double repeated_rate_sum = 0;
  /// Of the latest packet, or TimePoint{}.
  TimePoint arrival_time;
};

/// Measures the LinkLoad of the cwnd-limited flows of a whole Server or Client. It needs no state per flow,
/// because each packet comes with the rate of its own. Thread-safe; endpoints write to it through a
/// LinkMeterPort.
class LinkMeter {
 public:
  /// Returns false, and does nothing, if another thread is adding a report.
  bool try_add_report(const LoadReport& report, TimePoint now);
  /// A flow was idle until `arrival_time`. Most of the pause before it leaves the sample, because idle time
  /// says nothing about the link's rate.
  void record_resumption(TimePoint arrival_time);
  LinkLoad get_load(TimePoint now) const {
    const RateCodes codes = rate_codes_.load(std::memory_order_relaxed);
    return {codes.total, codes.mean, static_cast<std::uint16_t>(now.time_since_epoch() / kLoadClockTick)};
  }

 private:
  struct alignas(2) RateCodes {
    std::uint8_t total;
    std::uint8_t mean;
  };

  void update_load(TimePoint now);
  void update_incast_mean(TimePoint now);

  // Every ack reads this, and it changes rarely.
  alignas(64) std::atomic<RateCodes> rate_codes_{};

  alignas(64) std::mutex mutex_;
  LoadReport sample_;
  TimePoint start_time_;
  /// The bytes that `sample_.weighted_rate_sum` covers, and when both were last reduced.
  double mean_sample_bytes_ = 0;
  TimePoint mean_time_;
  bool has_complete_sample_ = false;
};

/// One endpoint's access to a LinkMeter. It collects packets, so that the threads of a server rarely write to
/// the shared cache lines, and never while no flow is cwnd-limited.
class LinkMeterPort {
 public:
  /// If `meter` is null, the endpoint has a link of its own.
  explicit LinkMeterPort(std::shared_ptr<LinkMeter> meter = nullptr)
      : meter_(meter ? std::move(meter) : std::make_shared<LinkMeter>()) {}

  /// Ignores the packet if `rate_code` is zero.
  void record_packet(LoadReport::Direction direction, std::size_t byte_count, std::uint8_t rate_code) {
    if (rate_code == 0) return;
    report_.byte_counts[direction] += byte_count;
    report_.weighted_rate_sum += static_cast<double>(byte_count) * decode_rate(rate_code);
  }
  /// `byte_count` bytes of a sent packet repeat an answer, whose first copy was probably dropped.
  void record_repetition(std::size_t byte_count, std::uint8_t rate_code) {
    if (rate_code != 0) report_.repeated_rate_sum += static_cast<double>(byte_count) * decode_rate(rate_code);
  }
  /// Records when a packet arrived, unless `rate_code` is zero. It may be kResumedRateCode.
  void record_arrival(TimePoint arrival_time, std::uint8_t rate_code) {
    if (rate_code == 0) return;
    if (rate_code == kResumedRateCode) meter_->record_resumption(arrival_time);
    report_.arrival_time = std::max(report_.arrival_time, arrival_time);
  }
  /// Passes the recorded packets on if that is due, and returns the link's load.
  LinkLoad update_load(TimePoint now) {
    const bool has_news = report_.weighted_rate_sum > 0 || meter_->get_load(now).total_rate != 0;
    if (has_news && now >= report_time_ + kReportInterval && meter_->try_add_report(report_, now)) {
      report_ = {};
      report_time_ = now;
    }
    return meter_->get_load(now);
  }
  LinkMeter& get_meter() const { return *meter_; }

 private:
  static constexpr Duration kReportInterval = std::chrono::microseconds(100);

  std::shared_ptr<LinkMeter> meter_;
  LoadReport report_;
  TimePoint report_time_;
};

}  // namespace crpc::detail
