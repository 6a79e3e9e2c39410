#pragma once

#include "core/admission/postponed_queue.h"
#include "core/admission/time_share.h"
#include "core/channel.h"
#include "core/connection/key_offer.h"
#include "core/path/path_validator.h"
#include "core/server/ack_queue.h"
#include "core/server/call_holder.h"
#include "core/server/sequence_window.h"
#include "core/server/side_table.h"
#include "crpc/statistics.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

struct ExpiryTag;

/// The state of a connection that has had a held call. Its destruction tells `holder` that the connection has
/// ended.
struct HeldCallState {
  explicit HeldCallState(std::uint64_t id) : connection_id(id) {}
  HeldCallState(const HeldCallState&) = delete;
  HeldCallState& operator=(const HeldCallState&) = delete;
  ~HeldCallState() {
    if (holder != nullptr)
      holder->handle_connection_end(connection_id, is_close_final, acknowledged_sequence);
  }

  AckQueue acks;
  /// The latest result of HeldCalls::get_acknowledged_sequence.
  std::uint64_t acknowledged_sequence = 0;
  /// Null while the connection has had only withheld responses.
  CallHolder* holder = nullptr;
  std::uint64_t connection_id;
  /// See CloseFrame::kFinalFlag.
  bool is_close_final = false;
};

/// What a connection has been used for. It takes the highest value that applies.
enum class ConnectionUse : std::uint8_t {
  kNone,
  kControl,      ///< Only control methods, whose callers repeat a call that has no outcome.
  kApplication,  ///< Other methods.
  kResolvable,   ///< Its client asks another server for the outcomes that it lacks.
};

/// All that the server knows about one client. It has no state per session.
struct ServerConnection : ListHook<ExpiryTag> {
  explicit ServerConnection(std::uint64_t connection_id) : id(connection_id) {}
  std::uint64_t get_id() const { return id; }
  bool can_lose_outcomes() const {
    return use != ConnectionUse::kControl && use != ConnectionUse::kResolvable;
  }
  /// True if the client may still need the outcome of a call from this server. It reads the whole window.
  bool has_unacknowledged_calls() const {
    return can_lose_outcomes() && (!side_table.empty() || !window.is_empty());
  }
  /// Returns about what the connection holds of max_server_memory_bytes, apart from large messages.
  std::size_t count_small_bytes() const {
    return window.get_retained_bytes() + side_table.count_small_bytes();
  }

  /// The watermark passes a call once the side table has it. Continuing from the previous result visits each
  /// entry of another method once, however long its handler runs.
  std::uint64_t advance_acknowledged_sequence(HeldCallState& state, std::uint64_t max_sequence) {
    std::uint64_t& sequence = state.acknowledged_sequence;
    const std::uint64_t end = std::min(window.get_watermark(), max_sequence);
    if (sequence < end) sequence = side_table.find_first_holdable({sequence, end});
    return sequence;
  }

  /// Returns null unless acks wait for held calls.
  AckQueue* find_ack_queue() const {
    return held_calls && !held_calls->acks.empty() ? &held_calls->acks : nullptr;
  }

  std::uint64_t id;
  /// The next members start in its tail padding.
  [[no_unique_address]] Channel channel;
  /// Of the latest ClientHeader.
  std::uint8_t backlogged_rate = 0;
  bool is_confirmed = false;
  ConnectionUse use = ConnectionUse::kNone;
  /// See HeldCalls::retire_connection.
  bool is_retired = false;
  /// The server still has a key that the client has proven. Otherwise it refuses new calls.
  bool has_valid_key : 1 = true;
  /// It has an entry in the ResumptionTable.
  bool keeps_secrets : 1 = false;
  /// That packet pushed or pulled a byte range.
  bool is_highest_packet_bulk = false;
  /// The repeated requests that found their calls running, until no call runs. Each lets one datagram of
  /// later answers leave twice.
  std::uint8_t owed_copy_count = 0;
  /// Packets that were received since the latest reply left.
  std::uint16_t unacked_packet_count = 0;
  /// CallParameters::budget of its latest call. A batch is ordered by it before it is decrypted.
  std::uint16_t time_remaining_code = 0;
  /// Its name is the identity of the caller.
  StatisticsTable<KeyStatistics>::Row* key = nullptr;
  SequenceWindow window;
  SideTable side_table;
  std::unique_ptr<HeldCallState> held_calls;
  /// Hello::client_id.
  std::uint32_t client_id = 0;
  /// See ServerMemory::report_small_bytes.
  std::uint32_t reported_small_bytes = 0;
  TimeShare time_share;
  ConnectionTransfers transfers;
  PostponedQueue::Serial postponed_serial = 0;
  TimePoint expiry_time;
  TimePoint last_reply_time;
  /// After a refusal for overload, the client is asked to send no new call before this time.
  TimePoint retry_time;
  /// When the highest packet arrived, until an ack has reported its delay. Otherwise TimePoint{}.
  TimePoint arrival_time;
  /// Null while the client offers only the key of its handshake.
  std::unique_ptr<KeyOffer> key_offer;
  PathValidator path_validator;
};

}  // namespace crpc::detail
