#include "load/load_thread.h"

#include "common/bulk_calls.h"
#include "crpc/retry.h"
#include "workload/process.h"
#include "../../../src/util/tunable.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;
using IssueDelay = std::chrono::duration<std::uint32_t, std::ratio<16, std::nano::den>>;

/// Per source of arrivals, so that an overloaded generator still polls its endpoints.
constexpr int kMaxArrivalsPerIteration = 1024;
/// A generator that is behind schedule polls in proportion, or it would issue calls faster than it sends
/// them. It stops once as many have completed, or a backlog of one server would delay the arrivals of all.
constexpr int kArrivalsPerPoll = 16;
constexpr std::size_t kMaxOutstandingPings = 256;
/// Keeps a closed loop from spinning on calls that are refused at once.
constexpr crpc::Duration kErrorBackoff = 1ms;
/// How long after the end a generator that is behind schedule still issues arrivals.
constexpr crpc::Duration kCatchUpTimeout = 100ms;
/// While a call is overdue by more than this, arrivals wait.
constexpr crpc::Duration kMaxExpiryDelay = 1ms;
/// Bounds the reaction time to a signal.
constexpr crpc::Duration kMaxWait = 50ms;

crpc::EndpointOptions replace_fault_seed(crpc::EndpointOptions options, std::uint64_t seed) {
  options.faults.seed = seed;
  return options;
}

}  // namespace

LoadThread::LoadThread(const LoadContext& context, std::uint32_t thread_index)
    : context_(context),
      command_(context.command),
      endpoint_count_((command_.endpoint_count + thread_index) / command_.process.thread_count),
      generator_(command_.workload),
      random_(~command_.process.seed, make_call_id(command_.client_id, thread_index)),
      call_options_{.timeout = command_.timeout, .priority = command_.priority, .wait_for_ready = true},
      next_call_id_(make_call_id(command_.client_id, thread_index + 1)),
      next_bulk_index_(thread_index),
      results_{.recorder = LoadRecorder(command_, endpoint_count_)},
      history_(context.history.get()),
      resolutions_(context.resolutions.get()),
      poller_(replace_fault_seed(context.endpoint_options, random_.draw_bits()),
              command_.shares_sockets ? 1 : endpoint_count_),
      sessions_(open_sessions(command_.session_count)),
      bulk_sessions_(open_sessions(command_.use_separate_bulk_sessions ? 1 : 0)) {
  if (poller_.get_endpoint_count() > 1) deadlines_.emplace();
}

LoadThread::~LoadThread() {
  // After an exception calls may be outstanding. Their callbacks use the sessions and must issue nothing.
  end_time_ = {};
  poller_.close_endpoints();
}

std::vector<LoadThread::SessionEntry> LoadThread::open_sessions(std::uint32_t count_per_connection) {
  std::vector<SessionEntry> entries;
  for (std::uint32_t endpoint_index = 0; endpoint_index < endpoint_count_; ++endpoint_index) {
    for (std::uint32_t server_index = 0; server_index < command_.servers.size(); ++server_index) {
      entries.insert(entries.end(), count_per_connection, {{}, this, endpoint_index, server_index});
    }
  }
  // A sharded session supplies the entry with the same index at each shard.
  std::vector<crpc::replication::ShardedSession> sharded_sessions(count_per_connection);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    SessionEntry& entry = entries[index];
    if (!context_.seeds) {
      reopen_session(entry);
      continue;
    }
    crpc::replication::ShardedSession& sharded_session = sharded_sessions[index % count_per_connection];
    if (entry.server_index == 0)
      sharded_session =
          open_sharded_session(entry, command_.servers.size() > 1 && index % count_per_connection == 0);
    entry.session = sharded_session.get_shard(entry.server_index);
  }
  return entries;
}

crpc::replication::ShardedSession LoadThread::open_sharded_session(const SessionEntry& entry,
                                                                   bool fetches_map) {
  crpc::replication::ShardedSessionOptions options{
      .session = context_.session_options,
      .shard_count = fetches_map ? 0 : static_cast<std::uint32_t>(command_.servers.size())};
  options.session.connection_index = entry.endpoint_index;
  return {get_endpoint(entry), *context_.seeds, command_.endpoint.service_name, options};
}

void LoadThread::reopen_session(SessionEntry& entry) {
  if (context_.seeds) {
    entry.session = open_sharded_session(entry, false).get_shard(entry.server_index);
    return;
  }
  crpc::SessionOptions options = context_.session_options;
  options.service_name = make_service_name(command_.service_names[entry.server_index]);
  options.connection_index = entry.endpoint_index;
  entry.session = get_endpoint(entry).open_session(context_.servers[entry.server_index], options);
  if (command_.uses_retrying_sessions) entry.session = crpc::make_retrying_session(entry.session);
}

LoadThread::SessionEntry& LoadThread::draw_session(std::vector<SessionEntry>& entries,
                                                   std::uint32_t endpoint_index) {
  const std::size_t per_endpoint = entries.size() / endpoint_count_;
  std::span candidates = std::span(entries).subspan(endpoint_index * per_endpoint, per_endpoint);
  if (command_.hot_server_fraction > 0 && command_.servers.size() > 1) {
    const std::size_t per_server = per_endpoint / command_.servers.size();
    const bool is_hot = random_.draw_fraction() < command_.hot_server_fraction;
    candidates = is_hot ? candidates.first(per_server) : candidates.subspan(per_server);
  }
  return candidates[random_.draw_below(candidates.size())];
}

void LoadThread::draw_arrivals(std::span<Arrival> arrivals) {
  for (Arrival& arrival : arrivals) {
    arrival.entry = command_.hot_server_fraction > 0 ? &draw_session(sessions_, draw_endpoint_index())
                                                     : &sessions_[random_.draw_below(sessions_.size())];
    __builtin_prefetch(arrival.entry);
  }
  for (Arrival& arrival : arrivals) arrival.interval = random_.draw_exponential(1);
  for (const Arrival& arrival : arrivals) __builtin_prefetch(&arrival.entry->session.get_backend());
}

[[gnu::noinline]] void LoadThread::generate_calls(std::span<GeneratedCall> calls) {
  for (GeneratedCall& call : calls)
    call =
        generator_.generate_call(std::exchange(next_call_id_, next_call_id_ + command_.process.thread_count));
}

LoadThread::SessionEntry& LoadThread::draw_bulk_session(std::uint32_t endpoint_index) {
  return draw_session(bulk_sessions_.empty() ? sessions_ : bulk_sessions_, endpoint_index);
}

void LoadThread::connect_sessions() {
  struct Progress {
    std::vector<bool> has_failed;
    std::deque<const SessionEntry*> pending_entries{};
    std::size_t outstanding_count = 0;
    std::size_t success_count = 0;
  };
  const auto progress = std::make_shared<Progress>(Progress{std::vector<bool>(command_.servers.size())});
  for (const auto* entries : {&sessions_, &bulk_sessions_}) {
    for (const SessionEntry& entry : *entries) progress->pending_entries.push_back(&entry);
  }
  while (!progress->pending_entries.empty() || progress->outstanding_count > 0) {
    if (progress->pending_entries.empty() || progress->outstanding_count >= kMaxOutstandingPings) {
      poll_idle();
      continue;
    }
    const SessionEntry& entry = *progress->pending_entries.front();
    progress->pending_entries.pop_front();
    if (progress->has_failed[entry.server_index] || context_.is_interrupted) continue;
    ++progress->outstanding_count;
    entry.session.call(
        kPingMethod, crpc::ByteView(), {},
        [progress, &entry, previous_success_count = progress->success_count](const crpc::CallResult& result) {
          --progress->outstanding_count;
          if (result.is_ok()) {
            ++progress->success_count;
          } else if (result.status == crpc::Status::kTimeout &&
                     progress->success_count > previous_success_count) {
            progress->pending_entries.push_back(&entry);
          } else {
            progress->has_failed[entry.server_index] = true;
          }
        });
    poller_.notify_submission(entry.endpoint_index, read_clock());
  }
  results_.unconnected_session_count = sessions_.size() + bulk_sessions_.size() - progress->success_count;
}

bool LoadThread::poll_next_endpoint(crpc::TimePoint now, crpc::TimePoint wake_time) {
  if (deadlines_) {
    // `now` may precede the latest submissions and polls.
    const crpc::TimePoint time = read_clock();
    deadlines_->set_deadline(time + command_.timeout);
    if (const std::optional<std::uint32_t> index = deadlines_->take_overdue_call(time)) {
      poller_.poll_endpoint(*index, time);
      return true;
    }
  }
  return poller_.poll_next_endpoint(now, wake_time);
}

void LoadThread::poll_idle() {
  const crpc::TimePoint now = read_clock();
  poll_next_endpoint(now, now + 1ms);
}

void LoadThread::generate_load(crpc::TimePoint start_time) {
  const crpc::TimePoint measurement_start = start_time + command_.warmup;
  end_time_ = measurement_start + command_.duration;
  results_.recorder.set_measured_interval(measurement_start, end_time_);
  start_arrivals(start_time);
  run_until(measurement_start);

  for (std::uint32_t index = 0; index < poller_.get_endpoint_count(); ++index) {
    results_.counters.subtract_baseline(poller_.get_endpoint(index).get_statistics());
  }
  const double initial_cpu_seconds = get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
  busy_time_ = {};
  run_until(end_time_);
  end_time_ = std::min(end_time_, read_clock());
  results_.recorder.set_measured_interval(measurement_start, end_time_);
  results_.cpu_seconds = get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - initial_cpu_seconds;
  results_.busy_seconds = command_.process.busy_poll ? to_seconds(busy_time_) : results_.cpu_seconds;

  finish_calls();
  for (std::uint32_t index = 0; index < poller_.get_endpoint_count(); ++index) {
    results_.counters.add_statistics(poller_.get_endpoint(index).get_statistics());
  }
  poller_.close_endpoints();
  history_.flush_rows();
  resolutions_.flush_rows();
}

void LoadThread::start_arrivals(crpc::TimePoint start_time) {
  const double share = compute_ratio(endpoint_count_, command_.endpoint_count);
  call_schedule_ = {start_time, command_.rate * share, random_.draw_exponential(1)};
  churn_schedule_ = {start_time, command_.churn_rate * share, random_.draw_exponential(1)};
  bulk_schedule_ = {start_time, command_.bulk_rate * share, 0};
  if (command_.wave_calls > 0) wave_time_ = start_time;
  std::uint32_t depth = command_.depth;
  if (command_.calls_per_session > 0) {
    depth = std::min(depth, command_.calls_per_session);
    unissued_counts_.assign(sessions_.size(), command_.calls_per_session - depth);
    remaining_call_count_ = sessions_.size() * command_.calls_per_session;
  }
  for (std::uint32_t count = 0; count < depth; ++count) {
    for (SessionEntry& entry : sessions_) delay_call(entry, start_time, false);
  }
  for (std::uint32_t index = 0; index < endpoint_count_ * command_.bulk_depth; ++index) {
    delay_call(draw_bulk_session(index % endpoint_count_), start_time, true);
  }
  next_arrival_time_ = start_time;
}

void LoadThread::run_until(crpc::TimePoint time) {
  crpc::TimePoint now = read_clock();
  while (now < std::min(time, end_time_) && !context_.is_interrupted.load(std::memory_order_relaxed)) {
    now = run_iteration(now, std::min(time, now + kMaxWait));
  }
}

crpc::TimePoint LoadThread::run_iteration(crpc::TimePoint now, crpc::TimePoint wake_time) {
  // Each new call lengthens a poll that the overdue calls of other endpoints wait for.
  const bool has_late_call = deadlines_ && deadlines_->has_deadline_before(now - kMaxExpiryDelay);
  const bool has_arrivals = next_arrival_time_ <= now && !has_late_call;
  std::int64_t arrival_count = has_arrivals ? issue_due_calls(now) : 0;
  completion_count_ = 0;
  const bool has_polled = poll_next_endpoint(now, std::min(wake_time, next_arrival_time_));
  while ((arrival_count -= kArrivalsPerPoll) > completion_count_ && poll_next_endpoint(now, now)) {
  }
  const crpc::TimePoint finish_time = read_clock();
  if (has_arrivals || has_polled) busy_time_ += finish_time - now;
  return finish_time;
}

int LoadThread::issue_due_calls(crpc::TimePoint now) {
  const crpc::TimePoint limit = std::min(now, end_time_ - 1ns);
  int total_count = 0;
  const auto is_due = [&](crpc::TimePoint time, int count) {
    if (time > limit || count >= kMaxArrivalsPerIteration) return false;
    ++total_count;
    return true;
  };

  for (int count = 0; is_due(call_schedule_.get_next_time(), count); ++count) {
    const auto [entry, interval] = next_arrivals_.take_value([this](auto group) { draw_arrivals(group); });
    const crpc::TimePoint arrival_time = call_schedule_.get_next_time();
    call_schedule_.advance_by(interval);
    issue_call(*entry, arrival_time);
    poller_.notify_submission(entry->endpoint_index, now);
  }
  for (int count = 0; is_due(wave_time_, count); ++count) issue_wave_call(now);
  for (int count = 0; is_due(bulk_schedule_.get_next_time(), count); ++count) {
    const std::uint32_t endpoint_index = draw_endpoint_index();
    if (TUNE(b, 0)) { bulk_schedule_.advance_by(1e6); continue; }
    bulk_schedule_.advance_by(
        static_cast<double>(issue_bulk(draw_bulk_session(endpoint_index), bulk_schedule_.get_next_time())));
    poller_.notify_submission(endpoint_index, now);
  }
  for (int count = 0; is_due(churn_schedule_.get_next_time(), count); ++count) {
    const std::uint32_t endpoint_index = draw_endpoint_index();
    reopen_session(draw_session(sessions_, endpoint_index));
    poller_.notify_submission(endpoint_index, now);
    ++results_.replaced_session_count;
    churn_schedule_.advance_by(random_.draw_exponential(1));
  }
  for (int count = 0; !delayed_calls_.empty() && is_due(delayed_calls_.front().due_time, count); ++count) {
    const DelayedCall call = delayed_calls_.front();
    delayed_calls_.pop_front();
    if (call.is_bulk) {
      issue_bulk(*call.entry, now);
    } else {
      issue_call(*call.entry, now);
    }
    poller_.notify_submission(call.entry->endpoint_index, now);
  }

  next_arrival_time_ =
      std::min({call_schedule_.get_next_time(), wave_time_, bulk_schedule_.get_next_time(),
                churn_schedule_.get_next_time(),
                delayed_calls_.empty() ? crpc::TimePoint::max() : delayed_calls_.front().due_time});
  return total_count;
}

void LoadThread::issue_wave_call(crpc::TimePoint now) {
  const auto endpoint_index = static_cast<std::uint32_t>(wave_call_index_ / command_.wave_calls);
  issue_call(draw_session(sessions_, endpoint_index), wave_time_);
  poller_.notify_submission(endpoint_index, now);
  if (++wave_call_index_ == std::uint64_t{endpoint_count_} * command_.wave_calls) {
    wave_call_index_ = 0;
    wave_time_ += command_.wave_interval;
  }
}

void LoadThread::delay_call(SessionEntry& entry, crpc::TimePoint due_time, bool is_bulk) {
  delayed_calls_.push_back({due_time, &entry, is_bulk});
  next_arrival_time_ = std::min(next_arrival_time_, due_time);
}

void LoadThread::finish_calls() {
  crpc::TimePoint now = read_clock();
  const crpc::TimePoint catch_up_deadline = now + kCatchUpTimeout;
  while (next_arrival_time_ < end_time_ && now < catch_up_deadline) now = run_iteration(now, now);
  results_.recorder.record_missed_arrivals(call_schedule_.count_remaining(end_time_));
  for (; wave_time_ < end_time_; wave_time_ += command_.wave_interval) {
    results_.recorder.record_missed_arrivals(std::uint64_t{endpoint_count_} * command_.wave_calls -
                                             std::exchange(wave_call_index_, 0));
  }

  while (results_.recorder.has_outstanding_calls()) poll_idle();
  const crpc::TimePoint resolve_deadline = read_clock() + command_.resolve_timeout;
  while (unresolved_count_ > 0 && read_clock() < resolve_deadline) poll_idle();
}

void LoadThread::issue_call(SessionEntry& entry, crpc::TimePoint arrival_time) {
  const GeneratedCall& call = next_calls_.take_value([this](auto group) { generate_calls(group); });
  const crpc::ByteView message = encoder_.encode_fields(call.request, call.request_bytes);
  if (command_.resolve_unknown) [[unlikely]] {
    call_options_.on_resolution = [this, call_id = call.request.call_id](const crpc::CallResult& result) {
      resolve_call(call_id, result);
    };
  }
  IssueDelay issue_delay{};
  if (history_.is_enabled()) [[unlikely]] {
    issue_delay = std::chrono::duration_cast<IssueDelay>(
        std::min<crpc::Duration>(read_clock() - arrival_time, IssueDelay::max()));
  }
  results_.recorder.record_issue();
  if (deadlines_) deadlines_->add_call(entry.endpoint_index);
  entry.session.call(
      call.request.get_method(), message, call_options_,
      PendingCall{&entry, call.request, arrival_time, call.request_bytes, issue_delay.count()});
}

void LoadThread::complete_call(const PendingCall& call, const crpc::CallResult& result) {
  SessionEntry& entry = *call.entry;
  ++completion_count_;
  if (deadlines_)
    deadlines_->remove_call((call.request.call_id - first_call_id_) / command_.process.thread_count);
  ++results_.executions[static_cast<std::size_t>(result.execution)];
  // A refusal may complete outside a poll, where the poller's time is stale.
  const bool has_details = history_.is_enabled() || !result.is_ok();
  const crpc::TimePoint now = has_details ? read_clock() : poller_.get_completion_time();
  const bool is_wrong =
      result.is_ok() &&
      !results_.recorder.record_response({entry.endpoint_index, entry.server_index, call.arrival_time, now},
                                         call.request, call.request_bytes, result.response());
  if (has_details) [[unlikely]]
    record_details(call, result, is_wrong ? "wrong_response" : to_string(result.status), now);

  if (command_.depth == 0 || now >= end_time_) return;
  if (!result.is_ok()) return delay_call(entry, now + kErrorBackoff, false);
  if (command_.calls_per_session > 0) [[unlikely]] {
    if (--remaining_call_count_ == 0) end_time_ = now + 1ns;
    std::uint32_t& unissued_count = unissued_counts_[&entry - sessions_.data()];
    if (unissued_count == 0) return;
    --unissued_count;
  }
  issue_call(entry, now);
}

[[gnu::noinline]] void LoadThread::record_details(const PendingCall& call, const crpc::CallResult& result,
                                                  std::string_view status, crpc::TimePoint now) {
  const SessionEntry& entry = *call.entry;
  if (!result.is_ok()) {
    if (results_.recorder.record_error({entry.endpoint_index, entry.server_index, call.arrival_time, now},
                                       status))
      results_.error_examples.emplace(status, result.get_error_message());
    if (command_.resolve_unknown && result.execution == crpc::Execution::kUnknown) ++unresolved_count_;
  }
  if (history_.is_enabled()) {
    history_.write_row({call.request, status, result.execution,
                        call.arrival_time + IssueDelay(call.issue_delay), now, entry.server_index,
                        result.response()});
  }
}

void LoadThread::resolve_call(std::uint64_t call_id, const crpc::CallResult& result) {
  --unresolved_count_;
  ++results_.resolutions[static_cast<std::size_t>(result.execution)];
  const Request request = generator_.generate_call(call_id).request;
  const bool is_wrong = result.is_ok() && !results_.recorder.audit_response(request, result.response());
  if (resolutions_.is_enabled()) {
    const std::string_view status = is_wrong ? "wrong_response" : to_string(result.status);
    resolutions_.write_row({request, status, result.execution, {}, read_clock(), 0, result.response()});
  }
}

std::uint64_t LoadThread::issue_bulk(SessionEntry& entry, crpc::TimePoint arrival_time) {
  const BulkRequest& request = context_.bulk_requests[next_bulk_index_++ % context_.bulk_requests.size()];
  const std::uint64_t payload_bytes = request.fields.request_bytes + request.fields.response_bytes;
  const auto complete_bulk = [this, &entry, arrival_time, payload_bytes](std::string_view status,
                                                                         std::string_view message) {
    const crpc::TimePoint now = read_clock();
    results_.recorder.record_bulk_completion({entry.endpoint_index, entry.server_index, arrival_time, now},
                                             payload_bytes, status);
    if (status != "ok") results_.error_examples.emplace(status, message);
    if (command_.bulk_depth == 0 || now >= end_time_) return;
    SessionEntry& next_entry = draw_bulk_session(entry.endpoint_index);
    if (status != "ok") return delay_call(next_entry, now + kErrorBackoff, true);
    issue_bulk(next_entry, now);
  };
  results_.recorder.record_bulk_issue();
  issue_bulk_call(get_endpoint(entry), entry.session, request,
                  {.timeout = command_.timeout, .wait_for_ready = true}, complete_bulk);
  return payload_bytes;
}

}  // namespace ledger
