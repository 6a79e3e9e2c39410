#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "crpc/stream_handler.h"
#include "crypto/key_ring.h"
#include "stream/stream_protocol.h"

namespace crpc::detail {

/// The streams of one method, shared by all threads of a server. Public members are thread-safe. No
/// application code runs under the mutex.
///
/// A call that arrives beyond a gap is answered at once, and its messages are buffered. The call that fills
/// the gap is answered when the messages up to the next gap are applied. So a call waits only for the
/// handler, never for another call, which might need its slot or its memory.
class StreamReceiver : public std::enable_shared_from_this<StreamReceiver> {
 public:
  /// Runs a task on every endpoint of the server. It is called only while a handler of that server runs.
  using TaskPoster = std::function<void(const std::function<void(Endpoint&)>&)>;

  StreamReceiver(StreamAcceptor acceptor, const StreamLimits& limits, TaskPoster post_task)
      : acceptor_(std::move(acceptor)), limits_(limits), post_task_(std::move(post_task)) {}

  /// Answers `call` if it is malformed, if its stream does not belong to its caller, or if it probes an open
  /// stream. It runs on the endpoint thread that has received the call and owns `key_ring`.
  void authorize_call(ServerCall& call, const KeyRing& key_ring);
  /// `call` has passed authorize_call.
  void handle_call(ServerCall& call);

 private:
  using Lock = std::unique_lock<std::mutex>;

  /// A rotation changes the key of a caller, and a rename its identity.
  struct Caller {
    static Caller from_call(const ServerCall& call) { return {get_key_id(call), call.get_identity()}; }
    bool is_same_caller(const Caller& other) const {
      return key_id == other.key_id || identity == other.identity;
    }
    /// A dropped key keeps its last identity.
    void update_identity(const KeyRing& key_ring) {
      identity = key_ring.find_last_name(key_id).value_or(identity);
    }

    KeyId key_id = kInsecureKeyId;
    std::string_view identity;
  };
  struct Chunk {
    Buffer bytes;
    bool is_batch = false;
    std::uint64_t message_count = 0;
    /// Its part of `reorder_bytes_`. It is zero if the server accounts for the chunk as a deferred call.
    std::size_t reorder_bytes = 0;
  };
  struct WaitingCall {
    StreamPosition end_position;
    ServerCall call;
  };
  struct Ending {
    StreamState state = StreamState::kEnded;
    Status status = Status::kOk;
    std::string error_message{};
    std::uint32_t error_code = 0;
  };
  struct Stream {
    std::uint64_t id = 0;
    /// StreamOptions::name.
    std::string name;
    /// Of the latest call.
    Caller owner;
    /// Only the thread that has set `is_running` uses the handler and removes the stream.
    bool is_running = true;
    StreamHandler handler;
    /// These two are used between the messages of a batch, without the mutex.
    std::atomic<StreamPosition> applied_position = 0;
    std::atomic<bool> is_ending = false;
    Ending ending;
    /// The first gap.
    StreamPosition received_position = 0;
    std::map<StreamPosition, Chunk> chunks;
    std::deque<WaitingCall> waiting_calls;
    /// The latest call that opens a stream with this name, while the handler of this one still runs.
    ServerCall waiting_open;
    /// Whether a call has arrived since the last check for idle streams.
    bool is_active = true;
  };
  using StreamPointer = std::shared_ptr<Stream>;
  /// Owned by the timers that run while there are streams. Each thread has one, because any thread may be
  /// stuck. A stopping server discards them, which ends the streams.
  struct IdleCheck {
    explicit IdleCheck(std::shared_ptr<StreamReceiver> owner) : receiver(std::move(owner)) {}
    IdleCheck(const IdleCheck&) = delete;
    IdleCheck& operator=(const IdleCheck&) = delete;
    ~IdleCheck();

    const std::shared_ptr<StreamReceiver> receiver;
    /// The receiver's mutex guards these two. The first thread that reaches `due_time` runs the check.
    std::optional<TimePoint> due_time;
    bool is_finished = false;
  };

  void open_stream(ServerCall& call, std::uint64_t stream_id);
  /// Returns the new stream, or null after refusing or moving `call`.
  StreamPointer add_stream(ServerCall& call, std::uint64_t stream_id);
  /// Returns a stream with the name and the owner of `stream`, or null. Requires the mutex.
  StreamPointer find_earlier_stream(const Stream& stream) const;
  /// Releases `lock`.
  void add_chunk(Lock& lock, const StreamPointer& stream, ServerCall& call, StreamPosition position,
                 Chunk chunk);
  /// Runs the handler until the stream reaches a gap or ends.
  static Task<> apply_chunks(std::shared_ptr<StreamReceiver> self, StreamPointer stream);
  /// Returns why the stream must end, if the handler rejects a message or throws.
  /// `oldest_call` is the first of `waiting_calls`, and serves as the clock.
  static Task<std::optional<Ending>> apply_chunk(Stream& stream, const Chunk& chunk,
                                                 const ServerCall& oldest_call, TimePoint& slice_end);
  /// Removes `stream` at once and returns true, unless it is running. Then its running thread removes it
  /// after the current message. Releases `lock`.
  bool end_stream(Lock& lock, const StreamPointer& stream, Ending ending);
  /// Destroys the handler and answers the waiting calls. The caller has set `is_running`.
  void remove_stream(Stream& stream);
  /// Ends each stream that `predicate` selects under the mutex.
  void end_streams_if(const std::function<bool(Stream&)>& predicate, const Ending& ending);
  void run_idle_check(Endpoint& endpoint, const std::shared_ptr<IdleCheck>& check);
  void send_reply(ServerCall& call, std::uint64_t stream_id, StreamPosition position,
                  const Ending& ending) const;

  const StreamAcceptor acceptor_;
  const StreamLimits limits_;
  const TaskPoster post_task_;

  std::mutex mutex_;
  std::map<std::uint64_t, StreamPointer> streams_;
  std::multimap<std::string, StreamPointer, std::less<>> named_streams_;
  std::size_t reorder_bytes_ = 0;
  bool is_idle_check_scheduled_ = false;
};

}  // namespace crpc::detail
