#include "stream/stream_receiver.h"

#include <fmt/format.h>

#include "crpc/detail/fork_guard.h"
#include "crpc/sleep.h"
#include "runtime/worker_pool.h"
#include "util/exception_text.h"

namespace crpc::detail {
namespace {

/// The memory of a buffered chunk besides its bytes.
constexpr std::size_t kChunkOverheadBytes = 128;
constexpr std::size_t kMaxStreamErrorBytes = 400;
/// How long a thread applies the messages of one stream before it serves other calls.
constexpr Duration kTimeSlice = std::chrono::microseconds(100);
constexpr const char* kServerStoppedMessage = "the server has stopped";

/// See WorkerPool::yield_worker. The result is the argument of its continuation.
struct WorkerYield : std::suspend_always {
  // NOLINTBEGIN(readability-identifier-naming): the language prescribes these names.
  bool await_suspend(std::coroutine_handle<> handle) {
    return WorkerPool::get_current()->yield_worker(*call, [this, handle](bool is_running) {
      has_worker = is_running;
      handle.resume();
    });
  }
  bool await_resume() const { return has_worker; }
  // NOLINTEND(readability-identifier-naming)

  const ServerCall* call = nullptr;
  bool has_worker = false;
};

const StreamHeader* find_header(const ServerCall& call) {
  return read_layout<StreamHeader>(as_bytes(call.get_metadata().find(kStreamMetadataKey).value_or("")));
}

/// Returns TimePoint{} on any other thread.
TimePoint read_endpoint_time() {
  const Endpoint* endpoint = Endpoint::get_current();
  return endpoint != nullptr ? endpoint->get_time() : TimePoint{};
}

TimePoint read_call_time(const ServerCall& call) { return call.get_deadline() - call.get_remaining_time(); }

/// True on a worker for which other work waits at `slice_end`. That is TimePoint::max() until work first
/// waits. `call` serves as the clock.
bool is_worker_yield_due(const ServerCall& call, TimePoint& slice_end) {
  const WorkerPool* const pool = WorkerPool::get_current();
  if (pool == nullptr || !pool->has_queued_calls()) return false;
  const TimePoint now = read_call_time(call);
  if (slice_end == TimePoint::max()) slice_end = now + kTimeSlice;
  return now >= slice_end;
}

/// Returns zero if `batch` is malformed.
std::uint64_t count_batch_entries(ByteView batch) {
  std::uint64_t count = 0;
  for (; !batch.empty(); ++count) {
    if (!take_batch_entry(batch)) return 0;
  }
  return count;
}

}  // namespace

void StreamReceiver::authorize_call(ServerCall& call, const KeyRing& key_ring) {
  const StreamHeader* const header = find_header(call);
  if (header == nullptr) {
    return call.refuse(fmt::format("method {} is a stream; use open_stream", call.get_method()),
                       Status::kInvalidMessage);
  }
  Lock lock(mutex_);
  if (header->kind == StreamCallKind::kOpen) {
    const auto [first, last] = named_streams_.equal_range(as_text(call.request()));
    for (auto entry = first; entry != last; ++entry) entry->second->owner.update_identity(key_ring);
    return;
  }
  if (const auto entry = streams_.find(header->stream_id); entry != streams_.end()) {
    Stream& stream = *entry->second;
    Caller& owner = stream.owner;
    const Caller caller = Caller::from_call(call);
    if (owner.key_id != caller.key_id) owner.update_identity(key_ring);
    if (owner.is_same_caller(caller)) {
      owner = caller;
      stream.is_active = true;
      // A writer has one probe outstanding, so that must not wait for a worker.
      if (header->kind != StreamCallKind::kProbe || stream.is_ending) return;
      const StreamPosition position = stream.applied_position;
      lock.unlock();
      return send_reply(call, header->stream_id, position, {StreamState::kOpen});
    }
  }
  lock.unlock();
  send_reply(call, header->stream_id, 0, {StreamState::kNotFound});
}

void StreamReceiver::handle_call(ServerCall& call) {
  const StreamHeader header = *find_header(call);
  if (header.kind == StreamCallKind::kOpen) return open_stream(call, header.stream_id);
  Chunk chunk{.bytes = call.share_request(), .is_batch = header.kind == StreamCallKind::kBatch};
  if (chunk.is_batch) chunk.message_count = count_batch_entries(chunk.bytes.get_view());
  if (header.kind == StreamCallKind::kMessage) chunk.message_count = 1;

  Lock lock(mutex_);
  const auto entry = streams_.find(header.stream_id);
  if (entry == streams_.end()) {
    lock.unlock();
    return send_reply(call, header.stream_id, 0, {StreamState::kNotFound});
  }
  const StreamPointer stream = entry->second;
  if (header.kind == StreamCallKind::kClose || stream->is_ending) {
    stream->waiting_calls.push_back({~StreamPosition{0}, std::move(call)});
    end_stream(lock, stream, {});
  } else {
    add_chunk(lock, stream, call, header.position, std::move(chunk));
  }
}

void StreamReceiver::open_stream(ServerCall& call, std::uint64_t stream_id) {
  const StreamPointer stream = add_stream(call, stream_id);
  if (!stream) return;
  try {
    stream->handler = acceptor_(call);
    if (call && !stream->handler.function_ && !stream->handler.coroutine_)
      throw Error("the acceptor returned an empty StreamHandler without answering the call");
  } catch (...) {
    remove_stream(*stream);
    throw;
  }
  if (!call) return remove_stream(*stream);
  const StreamPosition start_position = stream->handler.start_position_;
  Lock lock(mutex_);
  stream->applied_position = stream->received_position = start_position;
  stream->is_running = false;
  stream->is_active = true;
  const bool needs_idle_check = !std::exchange(is_idle_check_scheduled_, true);
  if (stream->is_ending) end_stream(lock, stream, {});
  if (lock) lock.unlock();
  if (needs_idle_check) {
    post_task_([this, check = std::make_shared<IdleCheck>(shared_from_this())](Endpoint& endpoint) {
      run_idle_check(endpoint, check);
    });
  }
  send_reply(call, stream_id, start_position, {StreamState::kOpen});
}

StreamReceiver::StreamPointer StreamReceiver::add_stream(ServerCall& call, std::uint64_t stream_id) {
  if (call.request().size() > kMaxStreamNameBytes) {
    call.refuse(fmt::format("the stream's name has {} bytes, but the limit is {}", call.request().size(),
                            kMaxStreamNameBytes),
                Status::kInvalidMessage);
    return nullptr;
  }
  auto stream = std::make_shared<Stream>();
  stream->id = stream_id;
  stream->name = as_text(call.request());
  stream->owner = Caller::from_call(call);
  Lock lock(mutex_);
  // A rename can have given the streams of several callers one owner.
  while (const StreamPointer earlier_stream = find_earlier_stream(*stream)) {
    const Ending ending{.status = Status::kSessionReset, .error_message = "a newer stream has the same name"};
    if (earlier_stream->is_running) std::swap(call, earlier_stream->waiting_open);
    if (!end_stream(lock, earlier_stream, ending)) {
      if (call) call.refuse("the handler of an earlier stream with this name is still running");
      return nullptr;
    }
    lock.lock();
  }
  if (streams_.size() >= limits_.max_streams || !streams_.emplace(stream_id, stream).second) {
    lock.unlock();
    call.refuse(fmt::format("the method has max_streams ({}) open streams", limits_.max_streams),
                Status::kServerOverloaded);
    return nullptr;
  }
  if (!stream->name.empty()) named_streams_.emplace(stream->name, stream);
  return stream;
}

StreamReceiver::StreamPointer StreamReceiver::find_earlier_stream(const Stream& stream) const {
  const auto [first, last] = named_streams_.equal_range(stream.name);
  const auto entry = std::find_if(
      first, last, [&](const auto& other) { return other.second->owner.is_same_caller(stream.owner); });
  return entry != last ? entry->second : nullptr;
}

void StreamReceiver::add_chunk(Lock& lock, const StreamPointer& stream, ServerCall& call,
                               StreamPosition position, Chunk chunk) {
  if (chunk.message_count == 0 || position < stream->received_position || stream->chunks.contains(position)) {
    lock.unlock();
    return call.refuse(fmt::format("the stream call for position {} is malformed or repeated", position),
                       Status::kInvalidMessage);
  }
  if (position > stream->received_position) {
    chunk.reorder_bytes = chunk.bytes.size() + kChunkOverheadBytes;
    if (reorder_bytes_ + chunk.reorder_bytes > limits_.max_reorder_bytes) {
      lock.unlock();
      return call.refuse(fmt::format("messages that arrived early would exceed max_reorder_bytes ({})",
                                     limits_.max_reorder_bytes),
                         Status::kServerOverloaded);
    }
    reorder_bytes_ += chunk.reorder_bytes;
    stream->chunks.emplace(position, std::move(chunk));
    lock.unlock();
    return send_reply(call, stream->id, stream->applied_position, {StreamState::kOpen});
  }
  auto next = stream->chunks.emplace(position, std::move(chunk)).first;
  for (; next != stream->chunks.end() && next->first == stream->received_position; ++next)
    stream->received_position += next->second.message_count;
  stream->waiting_calls.push_back({stream->received_position, std::move(call)});
  const bool was_running = std::exchange(stream->is_running, true);
  lock.unlock();
  if (!was_running) spawn_task(apply_chunks(shared_from_this(), stream));
}

Task<> StreamReceiver::apply_chunks(std::shared_ptr<StreamReceiver> self, StreamPointer stream) {
  TimePoint slice_start = read_endpoint_time();
  TimePoint worker_slice_end = TimePoint::max();
  while (!stream->is_ending) {
    Lock lock(self->mutex_);
    const Chunk chunk = std::move(stream->chunks.extract(stream->applied_position).mapped());
    const ServerCall& oldest_call = stream->waiting_calls.front().call;
    lock.unlock();
    std::optional<Ending> failure = co_await apply_chunk(*stream, chunk, oldest_call, worker_slice_end);

    lock.lock();
    self->reorder_bytes_ -= chunk.reorder_bytes;
    if (failure) {
      stream->ending = std::move(*failure);
      stream->is_ending = true;
    }
    if (stream->is_ending) break;
    const StreamPosition position = stream->applied_position;
    std::optional<ServerCall> applied_call;
    if (stream->waiting_calls.front().end_position == position) {
      applied_call.emplace(std::move(stream->waiting_calls.front().call));
      stream->waiting_calls.pop_front();
    }
    const bool has_next_chunk = stream->is_running = position != stream->received_position;
    lock.unlock();
    if (applied_call) self->send_reply(*applied_call, stream->id, position, {StreamState::kOpen});
    if (!has_next_chunk) co_return;

    // Other threads can add chunks indefinitely, and this endpoint has other calls to serve.
    if (read_endpoint_time() - slice_start < kTimeSlice) continue;
    const bool has_endpoint = co_await sleep_for(Duration::zero());
    slice_start = read_endpoint_time();
    if (has_endpoint) continue;
    lock.lock();
    self->end_stream(lock, stream, {.status = Status::kSessionReset, .error_message = kServerStoppedMessage});
  }
  self->remove_stream(*stream);
}

Task<std::optional<StreamReceiver::Ending>> StreamReceiver::apply_chunk(Stream& stream, const Chunk& chunk,
                                                                        const ServerCall& oldest_call,
                                                                        TimePoint& slice_end) {
  StreamMessage message(chunk.bytes);
  ByteView remaining_bytes = chunk.bytes.get_view();
  message.position_ = stream.applied_position;
  try {
    for (std::uint64_t index = 0; index < chunk.message_count && !stream.is_ending; ++index) {
      // Other streams, and the close of this one, need a worker too.
      if (is_worker_yield_due(oldest_call, slice_end)) {
        WorkerYield yield{.call = &oldest_call};
        const bool has_worker = co_await yield;
        if (!has_worker)
          co_return Ending{.status = Status::kSessionReset, .error_message = kServerStoppedMessage};
        slice_end = read_call_time(oldest_call) + kTimeSlice;
        if (stream.is_ending) co_return std::nullopt;
      }
      const ForkGuard fork_guard;
      message.bytes_ = chunk.is_batch ? *take_batch_entry(remaining_bytes) : remaining_bytes;
      if (stream.handler.function_) {
        stream.handler.function_(message);
      } else {
        co_await stream.handler.coroutine_(message);
      }
      if (message.rejection_)
        co_return Ending{StreamState::kEnded, Status::kHandlerError, *message.rejection_,
                         message.error_code_};
      stream.applied_position.store(++message.position_, std::memory_order_release);
    }
  } catch (...) {
    co_return Ending{StreamState::kAborted, Status::kHandlerAborted,
                     "handler threw: " + describe_current_exception()};
  }
  co_return std::nullopt;
}

bool StreamReceiver::end_stream(Lock& lock, const StreamPointer& stream, Ending ending) {
  if (!stream->is_ending.exchange(true)) stream->ending = std::move(ending);
  const bool was_running = std::exchange(stream->is_running, true);
  lock.unlock();
  if (!was_running) remove_stream(*stream);
  return !was_running;
}

void StreamReceiver::remove_stream(Stream& stream) {
  stream.handler = {};
  Lock lock(mutex_);
  stream.is_ending = true;
  streams_.erase(stream.id);
  const auto [first, last] = named_streams_.equal_range(stream.name);
  const auto entry =
      std::find_if(first, last, [&](const auto& other) { return other.second.get() == &stream; });
  if (entry != last) named_streams_.erase(entry);
  for (const auto& [position, chunk] : stream.chunks) reorder_bytes_ -= chunk.reorder_bytes;
  lock.unlock();
  for (WaitingCall& waiting : stream.waiting_calls)
    send_reply(waiting.call, stream.id, stream.applied_position, stream.ending);
  // The writer's retry runs the acceptor where MethodOptions::dispatch says, which need not be this thread.
  if (stream.waiting_open) stream.waiting_open.refuse(kOpenAgainMessage);
}

void StreamReceiver::end_streams_if(const std::function<bool(Stream&)>& predicate, const Ending& ending) {
  Lock lock(mutex_);
  std::vector<StreamPointer> selected_streams;
  for (const auto& [id, stream] : streams_) {
    if (predicate(*stream)) selected_streams.push_back(stream);
  }
  for (const StreamPointer& stream : selected_streams) {
    end_stream(lock, stream, ending);
    lock.lock();
  }
}

StreamReceiver::IdleCheck::~IdleCheck() {
  if (is_finished) return;
  receiver->end_streams_if([](Stream&) { return true; },
                           {.status = Status::kSessionReset, .error_message = kServerStoppedMessage});
}

void StreamReceiver::run_idle_check(Endpoint& endpoint, const std::shared_ptr<IdleCheck>& check) {
  const TimePoint now = endpoint.get_time();
  Lock lock(mutex_);
  if (check->is_finished) return;
  const bool is_due = check->due_time && now >= *check->due_time;
  if (is_due || !check->due_time) check->due_time = now + Duration(limits_.idle_timeout);
  const Duration delay = *check->due_time - now;
  lock.unlock();
  if (is_due) {
    // The calls that wait for a running handler may hold every slot of the writer's session.
    end_streams_if([](Stream& stream) { return !std::exchange(stream.is_active, stream.is_running); },
                   {.status = Status::kSessionReset, .error_message = "the stream reached idle_timeout"});
    lock.lock();
    if (!check->is_finished && streams_.empty()) {
      check->is_finished = true;
      is_idle_check_scheduled_ = false;
    }
    if (check->is_finished) return;
    lock.unlock();
  }
  endpoint.schedule_task(delay, [this, &endpoint, check] { run_idle_check(endpoint, check); });
}

void StreamReceiver::send_reply(ServerCall& call, std::uint64_t stream_id, StreamPosition position,
                                const Ending& ending) const {
  const auto idle_timeout =
      std::chrono::duration_cast<std::chrono::milliseconds>(Duration(limits_.idle_timeout));
  const StreamReply reply{.state = ending.state,
                          .stream_id = stream_id,
                          .applied_position = position,
                          .idle_timeout_ms = static_cast<std::uint64_t>(idle_timeout.count()),
                          .status = static_cast<std::uint64_t>(ending.status),
                          .error_code = ending.error_code};
  const ByteView text = as_bytes(std::string_view(ending.error_message).substr(0, kMaxStreamErrorBytes));
  call.respond_in_place(sizeof(reply) + text.size(), [&](std::span<std::byte> response) {
    std::ranges::copy(text, std::ranges::copy(get_layout_bytes(reply), response.begin()).out);
  });
}

}  // namespace crpc::detail
