#pragma once

#include <functional>
#include <optional>

#include "core/transfer/fragment_scheduler.h"
#include "core/transfer/reassembly.h"
#include "crpc/call_callback.h"
#include "crpc/call_options.h"
#include "util/intrusive_list.h"
#include "wire/frames.h"

namespace crpc::detail {

class ClientConnection;
struct Call;
struct ClientSession;

struct QueueTag;
struct DeadlineTag;
struct TransferTag;

enum class CallState : std::uint8_t {
  kQueued,     ///< In a queue of its session. Every later state holds a slot.
  kRequested,  ///< A small request is in flight or awaits retransmission.
  kPushing,    ///< Request fragments are moving.
  kWaiting,    ///< The handler is running; the call is in its connection's poll list.
  kQuerying,   ///< A POLL, or a CANCEL if the call is completed, is in flight or awaits transmission.
  kPulling,    ///< Response fragments are moving.
};

/// A transfer of at most this many fragments overtakes longer ones of its priority.
inline constexpr std::uint32_t kShortTransferFragments = 16;

/// A large request that is being pushed, or a large response that is being pulled.
struct Transfer : ListHook<TransferTag> {
  Transfer(Call& owner, FragmentRange fragments) : call(owner), scheduler(fragments) {}

  Call& call;
  FragmentScheduler scheduler;
  std::optional<Reassembly> response;
  /// A connection serves its transfers in order of descending rank.
  int rank = 0;
};

/// State that most calls do not need.
struct CallExtras {
  std::function<void(const CallResult&)> on_resolution;
  bool is_timed = false;
  CallTiming timing;
  /// Set if the call ended with fragments in flight. It keeps its slot and credits until the server
  /// has echoed this packet.
  std::uint64_t awaited_packet_number = 0;
};

/// A small request follows the struct in the same block.
struct Call : ListHook<QueueTag>, ListHook<DeadlineTag> {
  Call(ClientSession& owner, CallCallback&& completion_callback)
      : session(&owner), callback(std::move(completion_callback)) {}

  CallKey get_key() const {
    // Given the two fields, GCC stores them to the stack and stalls on loading them as one word.
    const struct {
      WireInteger<8> low;
      WireInteger<1> high;
    } words{slot_id | (sequence << 32), sequence >> 32};
    return std::bit_cast<CallKey>(words);
  }
  std::uint32_t get_slot_index() const { return slot_id & (kMaxSlotCount - 1); }
  std::size_t get_inline_bytes() const { return is_request_inline ? request_bytes : 0; }
  ByteView get_request() const {
    return is_request_inline ? ByteView(reinterpret_cast<const std::byte*>(this + 1), request_bytes)
                             : request_storage.get_view();
  }
  std::uint64_t get_timeout_us() const {
    return static_cast<std::uint64_t>((deadline - submit_time) / std::chrono::microseconds(1));
  }
  bool is_timed() const { return extras != nullptr && extras->is_timed; }

  ClientSession* session;
  ClientConnection* connection = nullptr;
  std::uint64_t sequence = 0;
  std::uint32_t slot_id = 0;
  std::uint32_t request_bytes = 0;
  MethodId method = 0;
  /// Credits held beyond the one that belongs to the slot.
  std::uint16_t shared_credit_count = 0;
  /// Response fragments after the first that were pulled together with the request. They hold credits.
  std::uint8_t early_pull_count = 0;
  bool is_early_pull_in_flight = false;
  CallState state = CallState::kQueued;
  Priority priority = Priority::kNormal;
  bool is_request_inline = false;
  bool is_large_request = false;
  bool is_transmitted = false;
  /// The callback has run. The call stays until the server resolves it.
  bool is_completed = false;
  /// The call is in ClientSession::calls_by_id.
  bool is_indexed = false;

  CallId id = 0;
  TimePoint submit_time;
  TimePoint deadline;
  /// Both are set when the server reports that the handler is running.
  TimePoint pending_time;
  TimePoint poll_time;
  Transfer* transfer = nullptr;
  CallExtras* extras = nullptr;
  Buffer request_storage;
  CallCallback callback;
};

using CallList = IntrusiveList<Call, QueueTag>;

}  // namespace crpc::detail
