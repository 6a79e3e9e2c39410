#pragma once

#include <functional>
#include <memory>

#include "socket.h"
#include "workload/arrival_schedule.h"
#include "workload/bulk.h"
#include "workload/load_recorder.h"

namespace bench {

using Clock = std::chrono::steady_clock;

struct PendingCall : ledger::GeneratedCall {
  crpc::TimePoint arrival_time;
};

struct PendingBulk {
  const ledger::BulkRequest* request = nullptr;
  crpc::TimePoint arrival_time;
};

/// The connections of one load thread over some transport. It reports results to its LoadDriver, which
/// may send the next call from within the report.
class PeerClient {
 public:
  virtual ~PeerClient() = default;

  virtual void send_call(std::uint32_t connection_index, const PendingCall& call) = 0;
  virtual void send_bulk(std::uint32_t connection_index, const PendingBulk& bulk) = 0;
  /// Sends and receives without blocking. Returns whether there was any work.
  virtual bool poll_connections(crpc::TimePoint now) = 0;
  /// Reports every outstanding call as failed.
  virtual void abandon_calls() = 0;
  virtual PacketCounts count_packets() const = 0;
};

/// Generates the calls of one load thread, and verifies and records their results.
class LoadDriver {
 public:
  LoadDriver(const ledger::LoadOptions& options, std::span<const ledger::BulkRequest> bulk_requests,
             std::uint32_t thread_index);

  /// There is one connection for each endpoint of this thread and each server.
  std::uint32_t get_connection_count() const { return endpoint_count_ * server_count_; }
  const std::string& get_server_address(std::uint32_t connection_index) const {
    return options_.servers[connection_index % server_count_];
  }

  void complete_call(std::uint32_t connection_index, const PendingCall& call, crpc::ByteView response,
                     crpc::TimePoint now);
  /// `is_intact` tells whether the caller found every byte of `response` correct.
  void complete_bulk(std::uint32_t connection_index, const PendingBulk& bulk, crpc::ByteView response,
                     bool is_intact);
  void fail_call(std::uint32_t connection_index, const PendingCall& call, std::string_view status);
  /// `status` is "ok" or the name of an error.
  void finish_bulk(std::uint32_t connection_index, const PendingBulk& bulk, std::string_view status);

  /// Runs the warm-up from `start`, then the measured interval, then waits for outstanding calls.
  void run_load(PeerClient& client, crpc::TimePoint start);

  const ledger::LoadRecorder& get_recorder() const { return recorder_; }
  /// Both times cover the measured interval. Busy time leaves out loop iterations without work.
  double get_cpu_seconds() const { return cpu_seconds_; }
  crpc::Duration get_busy_time() const { return busy_time_; }

 private:
  ledger::CallSample make_sample(std::uint32_t connection_index, crpc::TimePoint arrival_time,
                                 crpc::TimePoint now) const {
    return {connection_index / server_count_, connection_index % server_count_, arrival_time, now};
  }
  void issue_call(std::uint32_t connection_index, crpc::TimePoint arrival_time);
  /// Returns the payload bytes of the call.
  std::uint64_t issue_bulk(std::uint32_t connection_index, crpc::TimePoint arrival_time);
  void start_arrivals(crpc::TimePoint start);
  bool issue_due_arrivals(crpc::TimePoint now);
  /// Returns the busy time.
  crpc::Duration run_until(crpc::TimePoint end);

  const ledger::LoadOptions& options_;
  std::span<const ledger::BulkRequest> bulk_requests_;
  std::uint32_t thread_index_;
  std::uint32_t endpoint_count_;
  std::uint32_t server_count_;
  ledger::RequestGenerator generator_;
  ledger::Random random_;
  ledger::LoadRecorder recorder_;
  PeerClient* client_ = nullptr;
  std::uint64_t next_call_id_;
  std::size_t bulk_count_ = 0;
  ledger::ArrivalSchedule call_arrivals_;
  ledger::ArrivalSchedule wave_arrivals_;
  ledger::ArrivalSchedule bulk_arrivals_;
  crpc::TimePoint end_;
  double cpu_seconds_ = 0;
  crpc::Duration busy_time_{};
};

/// Runs on the load thread and opens its connections.
using ClientFactory = std::function<std::unique_ptr<PeerClient>(LoadDriver& driver)>;

/// Runs all load threads. Returns the fields of `crpc-ledger load --json` that apply to any transport.
nlohmann::json run_load_threads(const ledger::LoadOptions& options, const ClientFactory& create_client);

}  // namespace bench
