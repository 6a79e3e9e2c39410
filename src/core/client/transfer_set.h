#pragma once

#include <functional>
#include <optional>

#include "core/client/call_table.h"
#include "core/client/method_encoder.h"
#include "core/client/packet_builder.h"
#include "core/client/peer.h"
#include "core/client/transfer_backoff.h"
#include "core/core_context.h"
#include "crpc/connection_info.h"

namespace crpc::detail {

/// The large requests that one connection pushes and the large responses that it pulls: their order, byte
/// ranges, credits and memory. CallExchange sets their CallState.
class TransferSet {
 public:
  /// The arguments outlive the set.
  TransferSet(CoreContext& context, const Channel& channel, CallTable& calls,
              const MethodEncoder& method_encoder)
      : context_(context), channel_(channel), calls_(calls), method_encoder_(method_encoder) {}

  /// `call` has entered kPushing.
  void start_push(DetachedCall& call);
  /// `call` has entered kPulling because of `frame`.
  void start_pull(DetachedCall& call, const DataFrame& frame, TimePoint now);
  /// `call` has completed and only its resolution needs the response. Calls that can still meet their
  /// deadlines go first.
  void demote_pull(DetachedCall& call);
  /// A `rate_code` of zero pauses the transfer of `call`, which others then pass.
  void apply_grant(DetachedCall& call, std::uint8_t rate_code, TimePoint now);
  /// Without a queue or loss on its path, a running transfer ignores a pause: no other one would gain.
  void set_link_full(bool is_full) { is_link_full_ = is_full; }
  /// Returns the rate code that the server has granted since the previous call, or zero.
  std::uint8_t take_granted_rate() { return std::exchange(granted_rate_code_, 0); }
  /// `call` leaves its state. Its byte ranges in flight keep their credits.
  void stop_transfer(DetachedCall& call);
  void release_credits(DetachedCall& call) { set_shared_credits(call, 0); }
  /// Frees the Transfer of `call`, whose credits are released.
  void destroy_transfer(DetachedCall& call) {
    if (std::exchange(call.transfer, nullptr)) --transfer_count_;
  }
  /// Passes each transfer that has sent nothing to `visitor`, which may stop it.
  void visit_unsent_calls(const std::function<void(DetachedCall&)>& visitor);
  /// Returns the next transfer that has sent nothing, or null.
  DetachedCall* find_first_unsent_call();

  /// Returns the response once it is complete.
  std::optional<Buffer> store_fragment(DetachedCall& call, const DataFrame& frame);
  /// Starts the pulls that await memory, in order, as far as the connection's share allows.
  void allocate_responses(TimePoint now);
  bool is_awaiting_memory() const { return !pulls_awaiting_memory_.empty(); }
  /// The server is silent. If other connections wait for response memory, this discards the incomplete
  /// responses, which are pulled again once the server answers.
  void yield_response_memory();

  /// `call` has its response, and so has made room for another transfer.
  void record_success(const DetachedCall& call, TimePoint now) {
    if (call.transfer) backoff_.record_admission(call);
    record_duration(call, now);
  }
  /// `call` has its response, or has timed out.
  void record_duration(const DetachedCall& call, TimePoint now) {
    if (call.transfer && call.transfer->start_time != TimePoint{})
      call_duration_ += (now - call.transfer->start_time - call_duration_) / 4;
  }
  /// Returns the mean time from the first PUSH of a call to its response.
  Duration get_call_duration() const { return call_duration_; }

  TransferBackoff& get_backoff() { return backoff_; }
  const TransferBackoff& get_backoff() const { return backoff_; }

  /// Returns the number of the item's bytes that have not had their effect.
  static std::size_t count_missing_bytes(const DetachedCall& call, const SentItem& item, bool is_acked);
  /// Takes the item's bytes out of flight, and schedules the missing ones again. Returns false if they belong
  /// to an earlier state of `call`.
  bool settle_range(DetachedCall& call, const SentItem& item, std::size_t missing_count);

  struct Demand {
    /// Zero if no transfer can move.
    std::size_t byte_count = 0;
    bool is_pull = false;
  };
  /// Describes the transfer that write_frames would serve first.
  Demand get_demand() const;
  /// Pushes and pulls byte ranges; the pulls ask for at most `max_pull_bytes`.
  void write_frames(PacketBuilder& builder, std::size_t max_pull_bytes);

  /// Returns when run_timers next has work.
  TimePoint get_timer_time() const {
    return std::min({allocation_retry_time_, probe_time_, backoff_.get_end_time()});
  }
  /// Resumes transfers that waited for memory or a backoff.
  void run_timers(TimePoint receive_horizon);

  /// Includes the calls that are between their request and their response.
  std::size_t count_calls() const { return transfer_count_; }
  bool empty() const { return transfers_.empty(); }
  /// Returns the response bytes that were pulled and are expected to arrive.
  std::size_t get_pulled_bytes() const { return pulled_bytes_; }
  std::size_t get_reply_fragment_bytes() const;
  /// Returns what limits the first transfer that has unsent bytes.
  std::optional<Bottleneck> find_bottleneck() const;

 private:
  void start_transfer(DetachedCall& call, const RangeScheduler& scheduler);
  void schedule_transfer(DetachedCall& call);
  /// Returns false if the connection's share has no room, or the allocation fails.
  bool try_allocate_response(Transfer& transfer);
  void free_response(Transfer& transfer);
  /// Sets the credits of `call` to those that its outstanding bytes and its allowance need.
  void update_credits(DetachedCall& call);
  void set_shared_credits(DetachedCall& call, std::size_t credit_count);
  std::size_t count_sendable_bytes(const DetachedCall& call) const;
  /// Returns false once the batch is full.
  bool write_transfer(PacketBuilder& builder, DetachedCall& call, std::size_t& pull_budget);
  /// The same, without updating `overtaking_bytes_`.
  bool write_ranges(PacketBuilder& builder, DetachedCall& call, std::size_t& pull_budget);
  /// Writes up to `max_bytes` as consecutive frames. The datagram has room for the first.
  void write_push(PacketBuilder& builder, DetachedCall& call, std::size_t max_bytes,
                  std::size_t& pull_budget);
  /// Returns the allowance for the last range of the request.
  std::size_t grant_allowance(PacketBuilder& builder, DetachedCall& call, std::size_t& pull_budget);
  void record_pull(PacketBuilder& builder, DetachedCall& call, SentItem::Kind kind, Range range,
                   std::size_t& pull_budget);

  /// Together, the calls in kPushing and kPulling. One that has pushed nothing has no sequence yet.
  CallList transfers_;
  CallList pulls_awaiting_memory_;
  std::size_t transfer_count_ = 0;
  std::size_t pulled_bytes_ = 0;
  /// How much more the short transfers have moved lately than the long ones.
  std::size_t overtaking_bytes_ = 0;
  TimePoint allocation_retry_time_ = TimePoint::max();
  /// When the paused transfers probe again.
  TimePoint probe_time_ = TimePoint::max();
  Duration call_duration_{};
  std::uint32_t batch_count_ = 0;
  std::uint8_t granted_rate_code_ = 0;
  bool is_link_full_ = false;
  TransferBackoff backoff_;
  CoreContext& context_;
  const Channel& channel_;
  CallTable& calls_;
  const MethodEncoder& method_encoder_;
  ResponseMemoryShare response_memory_{context_.response_memory};
};

}  // namespace crpc::detail
