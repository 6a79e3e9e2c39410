#include "crpc/slow_calls.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "crpc/statistics.h"
#include "util/clock.h"

namespace crpc {
namespace {

constexpr std::chrono::microseconds kSlowCallUnit(1);

std::string format_end_time(std::chrono::system_clock::time_point time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(seconds)),
                     (time - seconds) / kSlowCallUnit);
}

std::string format_stages(const SlowCall& call) {
  std::string text;
  for (std::size_t index = 0; index < kCallStageCount; ++index) {
    if (const auto duration_us = call.stage_durations[index] / kSlowCallUnit; duration_us > 0)
      text += fmt::format(",{}={}", to_string(static_cast<CallStage>(index)), duration_us);
  }
  return text.empty() ? "(none)" : text.substr(1);
}

}  // namespace

std::string_view to_string(CallStage stage) {
  constexpr std::array kNames{"client_queue", "requeued",      "network",       "server",
                              "deferred",     "client_socket", "server_socket", "dispatch_queue",
                              "commit",       "handler",       "unattributed"};
  static_assert(kNames.size() == kCallStageCount);
  return kNames.at(static_cast<std::size_t>(stage));
}

Duration SlowCall::get_latency() const {
  return std::accumulate(stage_durations.begin(), stage_durations.end(), Duration::zero());
}

SlowCallLog& SlowCallLog::operator=(SlowCallLog other) {
  const std::lock_guard lock(mutex_);
  calls_.swap(other.calls_);
  return *this;
}

std::vector<SlowCall> SlowCallLog::list_calls() const {
  std::unique_lock lock(mutex_);
  std::vector<SlowCall> calls = calls_;
  lock.unlock();
  std::ranges::stable_sort(calls, {}, &SlowCall::end_time);
  return calls;
}

SlowCallLog& SlowCallLog::operator+=(const SlowCallLog& other) {
  // The copy keeps a thread from holding two mutexes, and shortens the wait of the endpoint.
  std::unique_lock other_lock(other.mutex_);
  const std::vector<SlowCall> other_calls = other.calls_;
  other_lock.unlock();
  const std::lock_guard lock(mutex_);
  calls_.insert(calls_.end(), other_calls.begin(), other_calls.end());
  if (calls_.size() <= kCapacity) return *this;
  std::ranges::nth_element(calls_, calls_.begin() + kCapacity, std::greater(), &SlowCall::end_time);
  calls_.resize(kCapacity);
  return *this;
}

void SlowCallLog::start_recording(Duration threshold, const detail::Clock& clock) {
  const std::lock_guard lock(mutex_);
  threshold_ = threshold;
  clock_ = &clock;
  open_records_.resize(std::size_t{1} << kOpenRecordBits);
  calls_.reserve(kCapacity);
}

bool SlowCallLog::count_calls(const void* server_key, MethodId method, Status status, Duration latency,
                              TimePoint now, std::uint64_t call_count) {
  constexpr std::uint64_t kHashMultiplier = 0x9E3779B97F4A7C15;
  const std::uint64_t key = reinterpret_cast<std::uintptr_t>(server_key) + method +
                            (std::uint64_t{static_cast<std::uint8_t>(status)} << 32);
  OpenRecord& record = open_records_[key * kHashMultiplier >> (64 - kOpenRecordBits)];
  latest_record_ = &record;
  if (now >= record.close_time || record.server_key != server_key || record.method != method ||
      record.status != status || record_count_ - record.serial_number > kCapacity) {
    record = {server_key, method, status, now + kMergeInterval, latency, record_count_++, call_count};
    return true;
  }
  record.call_count += call_count;
  calls_[record.serial_number % kCapacity].call_count.set_value(record.call_count);
  return latency > std::exchange(record.max_latency, std::max(record.max_latency, latency));
}

void SlowCallLog::store_call(SlowCall call) {
  const OpenRecord& record = *latest_record_;
  call.end_time = clock_->get_system_time();
  call.is_outgoing = record.server_key != nullptr;
  call.method = record.method;
  call.status = record.status;
  call.call_count.set_value(record.call_count);
  const std::size_t index = record.serial_number % kCapacity;
  const std::lock_guard lock(mutex_);
  (index < calls_.size() ? calls_[index] : calls_.emplace_back()) = call;
}

std::string format_slow_calls(const Statistics& statistics) {
  static constexpr std::string_view kRow = "{:<27} {:<9} {:<22} {:<16} {:<17} {:>7} {:>10} {:<56} {:>6} {}\n";
  std::map<MethodId, std::string> method_names;
  statistics.server_methods.visit_rows(
      [&](const auto& row) { std::ranges::replace(method_names[row.id] = row.name, '\n', ' '); });
  const auto fill_empty = [](std::string_view text) { return text.empty() ? "(none)" : text; };
  std::string table = fmt::format(kRow, "end_time", "direction", "peer", "peer_name", "status", "calls",
                                  "latency_us", "stages_us", "method", "method_name");
  for (const SlowCall& call : statistics.slow_calls.list_calls()) {
    table += fmt::format(kRow, format_end_time(call.end_time), call.is_outgoing ? "outgoing" : "incoming",
                         call.peer.to_string(),
                         fill_empty(call.is_outgoing ? call.service_name.get_text() : call.identity),
                         to_string(call.status), call.call_count.get_value(),
                         call.get_latency() / kSlowCallUnit, format_stages(call), call.method,
                         fill_empty(call.is_outgoing ? std::string_view() : method_names[call.method]));
  }
  return table;
}

}  // namespace crpc
