#include "stream/stream_sender.h"

#include <fmt/chrono.h>

#include "crpc/retry.h"
#include "crpc/sleep.h"
#include "endpoint/event_loop.h"
#include "util/exception_text.h"

namespace crpc::detail {
namespace {

/// The close call only narrows the unknown range, so a dead server must not delay the result for long.
constexpr Duration kMaxCloseTimeout = std::chrono::seconds(1);
/// Lets a call report its timeout before it is cancelled.
constexpr Duration kCancellationDelay = std::chrono::milliseconds(1);
/// A server may refuse with Status::kQueueFull too, and the client's queue then has capacity at once.
constexpr Duration kQueueFullBackoff = std::chrono::milliseconds(10);
/// Probes per StreamOptions::timeout and per StreamLimits::idle_timeout.
constexpr int kProbesPerTimeout = 4;
/// A stream starts a chunk only while its outstanding bytes are below this plus half of those answered per
/// probe interval. A connection sends chunks by age, so whole windows would make other streams time out.
constexpr std::size_t kMinOutstandingBytes = std::size_t{1} << 20;

Task<> request_stop_after(Session session, Duration delay, std::stop_source stop_source) {
  const std::stop_token stop_token = stop_source.get_token();
  if (co_await sleep_for(session, delay, stop_token)) stop_source.request_stop();
}

/// A message waits for the backoff of its predecessor, which must therefore end well within `timeout`.
RetryOptions make_retry_options(Duration timeout) {
  RetryOptions options{.resolution_timeout = Duration::zero()};
  options.max_backoff = std::clamp<Duration>(timeout / 4, options.initial_backoff, options.max_backoff);
  return options;
}

bool is_caused_by_load(Status status) {
  return status == Status::kQueueFull || status == Status::kServerOverloaded ||
         status == Status::kResourceExhausted;
}

Metadata add_stream_header(Metadata metadata, const StreamHeader& header) {
  metadata.set(kStreamMetadataKey, as_text(get_layout_bytes(header)));
  return metadata;
}

}  // namespace

StreamSender::StreamSender(const Session& session, MethodId method, const StreamOptions& options)
    : session_(make_retrying_session(session, make_retry_options(options.timeout))),
      method_(method),
      name_(Buffer::copy_from(as_bytes(options.name))),
      metadata_(add_stream_header(Metadata(options.metadata), {})),  // Throws now if the header cannot fit.
      timeout_(options.timeout),
      max_outstanding_calls_(options.max_outstanding_calls),
      priority_(options.priority),
      window_(options.window_bytes, options.max_batch_bytes) {}

Task<StreamWriter> StreamSender::open_stream(std::shared_ptr<StreamSender> self) {
  // The endpoint's entropy keeps a simulation deterministic. Without an endpoint, the call fails as closed.
  const bool has_endpoint = co_await sleep_for(self->session_, Duration::zero());
  if (has_endpoint)
    self->stream_id_ = draw_random<std::uint64_t>(EventLoop::get_current().get_context().entropy);
  const StreamChunk request{StreamCallKind::kOpen, 0, self->name_};
  const SessionBackend& backend = self->session_.get_backend();
  const TimePoint deadline = add_saturating(backend.get_time(), self->timeout_);
  CallResult result = co_await self->run_timed_call(request, self->timeout_);
  // This is a step of the protocol, so it must not depend on the attempts or the budget of retries.
  while (result.status == Status::kUnavailable && result.get_error_message() == kOpenAgainMessage) {
    const Duration remaining_time = deadline - backend.get_time();
    if (remaining_time <= Duration::zero()) break;
    result = co_await self->run_timed_call(request, remaining_time);
  }
  if (const StreamReply* reply = self->parse_reply(result)) {
    self->window_.set_start_position(reply->applied_position);
    const Duration idle_timeout =
        std::chrono::milliseconds(std::max<std::uint32_t>(reply->idle_timeout_ms, 1));
    spawn_task(run_watchdog(self, std::min(self->timeout_, idle_timeout) / kProbesPerTimeout));
  } else {
    self->apply_failure(result);
    self->phase_ = Phase::kEnded;
  }
  co_return StreamWriter(std::move(self));
}

bool StreamSender::is_open() const {
  const std::lock_guard lock(mutex_);
  return phase_ == Phase::kOpen;
}

StreamProgress StreamSender::get_progress() const {
  const std::lock_guard lock(mutex_);
  return {.confirmed_position = window_.get_confirmed_position(),
          .unapplied_position = unapplied_position_,
          .write_position = window_.get_write_position(),
          .is_ended = phase_ == Phase::kEnded,
          .status = status_,
          .error_message = error_message_,
          .error_code = error_code_};
}

std::optional<StreamPosition> StreamSender::try_write(ByteView message, const Buffer& storage) {
  std::unique_lock lock(mutex_);
  if (phase_ != Phase::kOpen || !window_.has_space(message.size())) return std::nullopt;
  if (storage.empty() && !message.empty() && !window_.is_batched(message.size())) {
    lock.unlock();  // The endpoint's thread must not wait for a large copy.
    const Buffer copy = Buffer::copy_from(message);
    return try_write(copy.get_view(), copy);
  }
  // At the limit, the next completion sends the message. Posting comes first, because it may throw.
  const bool will_advance = !can_start_call() || post_advance();
  const StreamPosition position = window_.add_message(message, storage);
  lock.unlock();
  if (!will_advance) advance_stream();
  return position;
}

void StreamSender::start_closing() {
  std::unique_lock lock(mutex_);
  if (phase_ != Phase::kOpen) return;
  phase_ = Phase::kFlushing;
  if (post_advance()) return;
  lock.unlock();
  advance_stream();
}

void StreamSender::notify_on_confirmation(StreamPosition position, CallCallback callback) {
  std::unique_lock lock(mutex_);
  if (phase_ != Phase::kEnded && position >= window_.get_confirmed_position()) {
    callbacks_.emplace(position, std::move(callback));
    return;
  }
  lock.unlock();
  callback.invoke({});
}

bool StreamSender::can_start_call() const {
  // Outstanding chunks may wait for a refused one, so that ignores the bytes.
  return outstanding_call_count_ < max_outstanding_calls_ &&
         (!refused_chunks_.empty() ||
          outstanding_bytes_ <
              kMinOutstandingBytes + std::max(answered_bytes_, previous_answered_bytes_) / 2);
}

bool StreamSender::post_advance() {
  if (is_advance_posted_) return true;
  is_advance_posted_ =
      session_.get_backend().post_continuation([self = shared_from_this()] { self->advance_stream(); });
  return is_advance_posted_;
}

void StreamSender::advance_stream() {
  std::vector<Task<>> calls;
  std::vector<CallCallback> due_callbacks;
  std::unique_lock lock(mutex_);
  is_advance_posted_ = false;
  while (can_start_call()) {
    const bool is_resend = !refused_chunks_.empty();
    std::optional<StreamChunk> chunk = take_due_chunk();
    if (!chunk) break;
    ++outstanding_call_count_;
    outstanding_bytes_ += chunk->bytes.size();
    calls.push_back(send_chunk(shared_from_this(), std::move(*chunk), is_resend));
  }
  if (phase_ == Phase::kFlushing && !has_pending_chunk()) {
    phase_ = Phase::kClosing;
    calls.push_back(send_close(shared_from_this()));
  }
  const bool is_ended = phase_ == Phase::kEnded;
  while (!callbacks_.empty() && (is_ended || callbacks_.begin()->first < window_.get_confirmed_position()))
    due_callbacks.push_back(std::move(callbacks_.extract(callbacks_.begin()).mapped()));
  std::optional<std::pair<StreamPosition, std::size_t>> resend;
  if (!refused_chunks_.empty() && !is_awaiting_capacity_) {
    const auto& [chunk, may_resend_early] = refused_chunks_.begin()->second;
    if (may_resend_early && !std::exchange(has_resend_waiter_, true))
      resend.emplace(chunk.position, chunk.bytes.size());
  }
  lock.unlock();

  if (is_ended) stop_source_.request_stop();
  for (Task<>& call : calls) spawn_task(std::move(call));
  if (resend) resend_on_capacity(resend->first, resend->second);
  for (CallCallback& callback : due_callbacks) callback.invoke({});
}

std::optional<StreamChunk> StreamSender::take_due_chunk() {
  if (is_awaiting_capacity_) return std::nullopt;
  if (refused_chunks_.empty()) return window_.take_chunk();
  const auto& [position, refused_chunk] = *refused_chunks_.begin();
  const bool has_queue_space = refused_chunk.may_resend_early && position == early_resend_position_;
  if (position > window_.get_confirmed_position() && !has_queue_space) return std::nullopt;
  return std::move(refused_chunks_.extract(refused_chunks_.begin()).mapped().chunk);
}

CallAwaitable StreamSender::start_call(const StreamChunk& chunk, Duration timeout,
                                       const std::stop_token& stop_token) const {
  const Metadata metadata = add_stream_header(metadata_, {chunk.kind, stream_id_, chunk.position});
  const bool has_messages = chunk.kind == StreamCallKind::kMessage || chunk.kind == StreamCallKind::kBatch;
  const CallOptions options{.timeout = timeout,
                            .priority = has_messages ? priority_ : Priority::kHigh,
                            .wait_for_ready = true,
                            .metadata = metadata};
  CallAwaitable call = session_.call(method_, chunk.bytes, options, stop_token);
  call.stream_role_ = StreamRole::kControl;
  return call;
}

// If the application's session is a retrying one, it would await the resolution beyond `timeout`.
Task<CallResult> StreamSender::run_timed_call(const StreamChunk& request, Duration timeout) const {
  std::stop_source stop_source;
  const std::stop_token stop_token = stop_source.get_token();
  spawn_task(request_stop_after(
      session_, std::min(timeout, Duration::max() - kCancellationDelay) + kCancellationDelay, stop_source));
  CallResult result = co_await start_call(request, timeout, stop_token);
  stop_source.request_stop();
  co_return result;
}

Task<> StreamSender::send_chunk(std::shared_ptr<StreamSender> self, StreamChunk chunk, bool is_resend) {
  const std::stop_token stop_token = self->stop_source_.get_token();
  std::unique_lock lock(self->mutex_);
  const bool may_overtake = chunk.position > self->window_.get_confirmed_position();
  lock.unlock();
  CallAwaitable call = self->start_call(chunk, Duration::max(), stop_token);
  call.stream_role_ = may_overtake ? StreamRole::kLaterChunk : StreamRole::kOldestChunk;
  const CallResult result = co_await std::move(call);
  lock.lock();
  --self->outstanding_call_count_;
  self->outstanding_bytes_ -= chunk.bytes.size();
  if (result.is_ok()) self->answered_bytes_ += chunk.bytes.size();
  const bool is_queue_full = result.status == Status::kQueueFull;
  if ((is_queue_full || (may_overtake && result.status == Status::kServerOverloaded)) &&
      result.execution == Execution::kNotExecuted && self->status_ == Status::kOk &&
      self->phase_ != Phase::kEnded) {
    self->refused_chunks_.emplace(chunk.position, RefusedChunk{chunk, is_queue_full && !is_resend});
    ++EventLoop::get_current().get_context().statistics.calls_retried;
    const bool needs_notification = is_queue_full && !std::exchange(self->is_awaiting_capacity_, true);
    lock.unlock();
    if (needs_notification) {
      // A later chunk is repeated at most once before it is the oldest, so it needs no backoff.
      if (!may_overtake) co_await sleep_for(self->session_, kQueueFullBackoff, stop_token);
      self->resume_on_capacity();
    }
    co_return self->advance_stream();
  }
  const StreamReply* reply = self->parse_reply(result);
  reply != nullptr ? self->apply_reply(*reply, result.response()) : self->apply_failure(result);
  // The server applies nothing beyond a gap.
  const bool is_gap =
      reply != nullptr ? reply->state == StreamState::kNotFound : result.execution == Execution::kNotExecuted;
  if (is_gap && self->phase_ != Phase::kEnded)
    self->unapplied_position_ = std::min(self->unapplied_position_, chunk.position);
  lock.unlock();
  self->advance_stream();
}

void StreamSender::resume_on_capacity() {
  session_.notify_on_capacity(0, [self = shared_from_this()] {
    std::unique_lock lock(self->mutex_);
    self->is_awaiting_capacity_ = false;
    lock.unlock();
    self->advance_stream();
  });
}

void StreamSender::resend_on_capacity(StreamPosition position, std::size_t request_bytes) {
  // The stream may end first: the oldest chunk does not need these bytes.
  session_.notify_on_capacity(request_bytes, [weak_self = weak_from_this(), position] {
    const std::shared_ptr<StreamSender> self = weak_self.lock();
    if (!self) return;
    std::unique_lock lock(self->mutex_);
    self->has_resend_waiter_ = false;
    self->early_resend_position_ = position;
    lock.unlock();
    self->advance_stream();
  });
}

Task<> StreamSender::send_probe(std::shared_ptr<StreamSender> self) {
  const std::stop_token stop_token = self->stop_source_.get_token();
  const StreamChunk request{StreamCallKind::kProbe};
  const CallResult result = co_await self->start_call(request, Duration::max(), stop_token);
  std::unique_lock lock(self->mutex_);
  self->is_probe_outstanding_ = false;
  if (const StreamReply* reply = self->parse_reply(result)) {
    self->apply_reply(*reply, result.response());
  } else if (result.status == Status::kWrongService || result.status == Status::kUnknownMethod) {
    self->break_stream(Status::kSessionReset,
                       "the session reached another server: " + result.get_error_message());
  } else if (result.status == Status::kClosed || result.status == Status::kSessionReset ||
             result.status == Status::kServerRestarted ||
             (!is_caused_by_load(result.status) && ++self->failed_probe_count_ > kProbesPerTimeout)) {
    self->apply_failure(result);
  }
  lock.unlock();
  self->advance_stream();
}

Task<> StreamSender::send_close(std::shared_ptr<StreamSender> self) {
  const StreamChunk request{StreamCallKind::kClose};
  const CallResult result =
      co_await self->run_timed_call(request, std::min(self->timeout_, kMaxCloseTimeout));
  std::unique_lock lock(self->mutex_);
  if (const StreamReply* reply = self->parse_reply(result)) self->apply_reply(*reply, result.response());
  self->break_stream(Status::kSessionReset,
                     "the server answered every call, but did not confirm every message");
  self->unapplied_position_ = std::min(self->unapplied_position_, self->window_.get_sent_position());
  self->phase_ = Phase::kEnded;
  lock.unlock();
  self->advance_stream();
}

Task<> StreamSender::run_watchdog(std::shared_ptr<StreamSender> self, Duration interval) {
  const std::stop_token stop_token = self->stop_source_.get_token();
  // Summing intervals keeps a pause of this process from counting as a stall of the server.
  Duration stall_time{};
  Duration silence_time{};
  std::optional<StreamPosition> awaited_position;
  for (bool is_running = true; is_running;) {
    is_running = co_await sleep_for(self->session_, interval, stop_token);
    std::unique_lock lock(self->mutex_);
    self->previous_answered_bytes_ = std::exchange(self->answered_bytes_, 0);
    const StreamPosition position = self->window_.get_confirmed_position();
    stall_time = awaited_position == position ? stall_time + interval : Duration::zero();
    awaited_position = self->has_pending_chunk() ? std::optional(position) : std::nullopt;
    silence_time = std::exchange(self->has_new_reply_, false) ? Duration::zero() : silence_time + interval;
    if (!is_running) {
      self->break_stream(Status::kClosed, "the endpoint was destroyed");
    } else if (stall_time >= self->timeout_) {
      const std::chrono::duration<double> timeout = self->timeout_;
      self->break_stream(
          Status::kTimeout,
          fmt::format("message {} was not confirmed within the timeout of {}", position, timeout));
      is_running = false;
    } else if (silence_time >= EventLoop::get_current().get_context().options.tuning.give_up_timeout &&
               !self->session_.get_backend().has_connection()) {
      // A probe that was still queued when its connection ended waits for the next one, and does not fail.
      self->break_stream(Status::kSessionReset,
                         "the connection was lost, and the server was silent for give_up_timeout");
      is_running = false;
    }
    const bool needs_probe = is_running && !std::exchange(self->is_probe_outstanding_, true);
    lock.unlock();
    if (needs_probe) spawn_task(send_probe(self));
    if (!is_running) self->stop_source_.request_stop();
    self->advance_stream();
  }
}

const StreamReply* StreamSender::parse_reply(const CallResult& result) const {
  const auto* reply = read_layout<StreamReply>(result.response());
  return reply != nullptr && reply->stream_id == stream_id_ ? reply : nullptr;
}

void StreamSender::apply_reply(const StreamReply& reply, ByteView response) {
  if (phase_ == Phase::kEnded) return;
  has_new_reply_ = true;
  failed_probe_count_ = 0;
  if (reply.state == StreamState::kNotFound) {
    return break_stream(
        Status::kSessionReset,
        "the server does not have the stream: it restarted, is another server, or has ended it");
  }
  window_.confirm_messages(std::min<StreamPosition>(reply.applied_position, window_.get_sent_position()));
  if (reply.state == StreamState::kOpen) return;
  if (const auto status = static_cast<Status>(std::uint16_t{reply.status}); status != Status::kOk) {
    const std::string_view error_message = as_text(response.subspan(sizeof(reply)));
    break_stream(status, error_message, reply.error_code);
    // An earlier failure may be a consequence of this one.
    if (status_ != Status::kOk)
      std::tie(status_, error_message_, error_code_) = std::tuple(status, error_message, reply.error_code);
  }
  unapplied_position_ = window_.get_confirmed_position() + (reply.state == StreamState::kAborted ? 1 : 0);
  window_.discard_unsent_messages();
  refused_chunks_.clear();
  phase_ = Phase::kEnded;
}

void StreamSender::apply_failure(const CallResult& result) {
  if (result.is_ok())
    return break_stream(Status::kInvalidMessage, fmt::format("method {} is not a stream", method_));
  break_stream(result.status, result.get_error_message(), result.get_error_code());
}

void StreamSender::break_stream(Status status, std::string_view error_message, std::uint32_t error_code) {
  const bool is_complete =
      phase_ != Phase::kOpen && window_.get_confirmed_position() == window_.get_write_position();
  if (status_ != Status::kOk || phase_ == Phase::kEnded || is_complete) return;
  status_ = status;
  error_message_ = error_message;
  error_code_ = error_code;
  unapplied_position_ = std::min(unapplied_position_, window_.get_sent_position());
  if (!refused_chunks_.empty())
    unapplied_position_ = std::min(unapplied_position_, refused_chunks_.begin()->first);
  window_.discard_unsent_messages();
  refused_chunks_.clear();
  phase_ = std::max(phase_, Phase::kFlushing);
}

}  // namespace crpc::detail
