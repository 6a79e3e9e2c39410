#include "api/workload.h"

namespace chaos {

using namespace std::chrono_literals;

constexpr crpc::Duration kResolutionTimeout = 200ms;

Workload::Workload(ClientContext& context, Profile profile, std::uint8_t shard_index, std::size_t index)
    : context_(context),
      profile_(std::move(profile)),
      shard_index_(shard_index),
      index_(static_cast<std::uint8_t>(index)),
      random_(context.process_index * 256UL + index) {
  replace_session();
}

void Workload::issue_calls() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_issuing_, true)) return;
  if (!profile_.is_reentrant || !await_capacity()) issue_batch();
  is_issuing_ = false;
}

bool Workload::await_capacity() {
  if (was_queue_full_.exchange(false) && !is_awaiting_capacity_.exchange(true))
    session_.notify_on_capacity(profile_.max_message_bytes, [this] { is_awaiting_capacity_ = false; });
  return is_awaiting_capacity_;
}

void Workload::issue_batch() {
  if (is_pin_broken_.exchange(false)) replace_session();
  const bool cancels_calls = context_.abandons_calls && !context_.is_inline_only;
  if (cancels_calls && !context_.must_recover_while_hung && draw_integer(2000) == 0) {
    if (draw_integer(2) == 0) session_.close();
    replace_session();
  }
  if (profile_.style == Style::kStream) {
    if (pending_count_ == 0 || (pending_count_ == 1 && context_.abandons_calls && draw_integer(500) == 0))
      crpc::spawn_task(write_stream(session_, random_()));
    return;
  }
  if (cancels_calls && draw_integer(100) == 0) session_.cancel(last_call_id_);
  Method method = profile_.methods[draw_integer(profile_.methods.size())];
  if (context_.is_inline_only && (method == kDeferred || method == kWithheld || method == kForward))
    method = kInline;
  const int depth = profile_.depth * (context_.overloads && !needs_thread() ? 16 : 1);
  int count = std::min(depth - pending_count_, profile_.depth / 2 + 1);
  if (profile_.floods_client && context_.overloads) count = 200;
  for (; count > 0; --count) issue_call(method);
}

void Workload::replace_session() {
  session_id_ = ++context_.session_count;
  const crpc::ServerName name = has_one_address()
                                    ? crpc::ServerName(context_.get_address(shard_index_, false))
                                    : crpc::ServerName(context_.shard_names[shard_index_]);
  session_ = context_.open_session(name, {.slot_count = profile_.slot_count,
                                          .max_queued_calls = 2000,
                                          .pin_incarnation = profile_.style == Style::kPinned,
                                          .service_name = format_service_name(shard_index_),
                                          .connection_index = index_ % 7 == 0 ? 1U : 0U});
  if (profile_.style == Style::kRetrying)
    session_ = crpc::make_retrying_session(session_, {.resolution_timeout = kResolutionTimeout});
}

std::uint64_t Workload::record_submission(Method method, std::uint16_t session_id, crpc::TimePoint deadline) {
  const std::uint64_t call_index = ++context_.progress->call_count;
  if (call_index >> kRegionBits != 0) throw std::runtime_error("the record is full; shorten the run");
  const std::uint64_t call_id = (std::uint64_t{context_.node_index} << kRegionBits) + call_index;
  ApiCall& record = context_.records[call_id];
  record.deadline = deadline.time_since_epoch().count();
  record.process_index = context_.process_index;
  record.session_id = session_id;
  record.workload_index = index_;
  record.shard_index = shard_index_;
  record.method = method;
  record.is_pinned = profile_.style == Style::kPinned ? 1 : 0;
  record.is_untracked = profile_.is_untracked ? 1 : 0;
  record.resolution_timeout_ms = profile_.style == Style::kRetrying ? kResolutionTimeout / 1ms : 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  record.submit_time = get_time_ns();
  return call_id;
}

void Workload::issue_call(Method method) {
  constexpr std::array<crpc::Duration, 8> kTimeouts{200us, 2ms, 20ms, 200ms, 200ms, 1s, 1s, 2s};
  crpc::CallOptions options{.deadline = std::chrono::steady_clock::now() +
                                        (context_.abandons_calls ? kTimeouts.at(draw_integer(8)) : 10s),
                            .priority = draw_integer(50) == 0 ? static_cast<crpc::Priority>(draw_integer(3))
                                                              : crpc::Priority::kNormal,
                            .record_timing = profile_.style == Style::kCallback && draw_integer(20) == 0,
                            .wait_for_ready = !context_.abandons_calls || draw_integer(2) == 0};
  const std::uint64_t call_id = record_submission(
      method, session_id_, options.deadline + (profile_.style == Style::kRetrying ? kResolutionTimeout : 0s));
  const bool is_inline = method == kInline || method == kForward;
  const std::uint32_t max_inline_us = context_.overloads && !profile_.floods_client ? 200 : 1;
  const RequestHeader header{
      call_id, std::uint32_t{sizeof header} + draw_integer(profile_.max_message_bytes - sizeof header),
      draw_integer(profile_.max_message_bytes),
      draw_integer(is_inline ? max_inline_us : profile_.max_handler_us + 1),
      profile_.slot_count == 0 ? 1024 : profile_.slot_count};
  const crpc::Buffer request = encode_request(header);
  crpc::Metadata metadata;
  if (call_id % 101 == 0) metadata.set("id", std::to_string(call_id));
  options.metadata = metadata;
  ++pending_count_;
  ++context_.unresolved_count;

  const auto on_resolution = [this, header](const crpc::CallResult& result) {
    record_resolution(header, result);
  };
  if (profile_.style == Style::kBlocking) {
    options.track_resolution = true;
    const crpc::CallResult result = session_.call_blocking(method, request.get_view(), options);
    record_completion(header, result);
    if (result.execution == crpc::Execution::kUnknown)
      result.get_resolution().notify_on_result(on_resolution);
    return;
  }
  if (!profile_.is_untracked) options.on_resolution = on_resolution;
  if (profile_.style == Style::kAwaited)
    return crpc::spawn_task(await_call(method, header, request, options));
  const auto callback = [this, header](const crpc::CallResult& result) {
    record_completion(header, result);
    if (profile_.floods_client && context_.overloads && result.is_ok()) spin_for_microseconds(20);
  };
  const crpc::CallId id = call_id % 8 == 0 ? session_.call(method, request, options, callback)
                                           : session_.call(method, request.get_view(), options, callback);
  // A cancellation comes about every 100 ms, so on a busy host no lone 4 MB call would succeed if all were
  // eligible.
  if (!context_.must_recover_while_hung || profile_.depth > 1 || needs_thread() || draw_integer(2) == 0)
    last_call_id_ = id;
  context_.records[call_id].return_time = get_time_ns();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): a coroutine owns its parameters.
crpc::Task<> Workload::await_call(Method method, RequestHeader header, crpc::Buffer request,
                                  crpc::CallOptions options) {
  const crpc::CallResult result = co_await session_.call(method, request, options);
  record_completion(header, result);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): a coroutine owns its parameters.
crpc::Task<> Workload::write_stream(crpc::Session session, std::uint64_t seed) {
  ++pending_count_;
  ++context_.unresolved_count;
  std::mt19937_64 random(seed);
  const std::string name = fmt::format("log-{}", context_.node_index);
  const crpc::StreamOptions options{
      .name = name, .window_bytes = 1 << 20, .timeout = context_.abandons_calls ? 500ms : 10s};
  const crpc::StreamWriter writer = co_await crpc::open_stream(session, kStream, options);
  const crpc::StreamPosition start_position = writer.get_progress().write_position;
  std::vector<std::uint64_t> call_ids;
  while (writer.is_open() && stop_signal == 0 && call_ids.size() < 2000) {
    const std::uint64_t call_id = record_submission(kStream, 0, crpc::TimePoint::max());
    const auto size =
        sizeof(RequestHeader) + random() % (random() % 200 == 0 ? profile_.max_message_bytes : 2000);
    const RequestHeader header{call_id, static_cast<std::uint32_t>(size), 0, 0,
                               0,       start_position + call_ids.size()};
    call_ids.push_back(call_id);
    const std::optional<crpc::StreamPosition> position = co_await writer.write(encode_request(header));
    if (!position || random() % 64 != 0) continue;
    const crpc::Execution execution = co_await writer.wait_for_message(*position);
    if (execution != crpc::Execution::kExecuted) continue;
    ApiCall& record = context_.records[call_id];
    if (record.run_count == 0) record.is_out_of_order = 1;
    record_success(record);
    co_await crpc::sleep_for(session, 5ms);
  }
  const crpc::StreamProgress progress = co_await writer.close();
  for (std::size_t index = 0; index < call_ids.size(); ++index) {
    const crpc::Execution execution = progress.get_execution(start_position + index);
    record_result(call_ids[index],
                  execution == crpc::Execution::kExecuted ? crpc::Status::kOk : progress.status, execution,
                  progress.error_message);
  }
  --pending_count_;
  --context_.unresolved_count;
}

void Workload::record_result(std::uint64_t call_id, crpc::Status status, crpc::Execution execution,
                             std::string_view message) {
  ApiCall& record = context_.records[call_id];
  record.finish_time = get_time_ns();
  record.status = static_cast<std::uint8_t>(status);
  record.execution = static_cast<std::uint8_t>(execution);
  ++record.finish_count;
  if (status != crpc::Status::kOk && error_counts_.at(record.status)++ < 2)
    fmt::print("{} call {} workload {} {} {}: {}\n", record.finish_time, call_id, index_, to_string(status),
               to_string(execution), message);
}

void Workload::verify_response(const RequestHeader& header, const crpc::CallResult& result) {
  ApiCall& record = context_.records[header.call_id];
  bool is_expected = true;
  if (result.is_ok()) {
    is_expected = are_equal(result.response(), generate_payload(header.call_id, header.response_bytes));
  } else if (result.status == crpc::Status::kHandlerError) {
    is_expected = result.get_error_code() == static_cast<std::uint32_t>(header.call_id);
  } else if (result.status == crpc::Status::kRedirected) {
    is_expected = result.get_redirect_address() == context_.get_address(shard_index_, false) ||
                  result.get_redirect_address() == context_.get_address(shard_index_, true);
  }
  if (!is_expected) record.has_wrong_bytes = 1;
}

void Workload::record_success(const ApiCall& record) {
  const int preferred_index = 2 * shard_index_ + (context_.has_reversed_addresses.at(shard_index_) ? 1 : 0);
  if (context_.must_recover_while_hung || has_one_address() || record.method == kRedirect ||
      record.run_server_index == preferred_index)
    success_time_ = record.submit_time;
}

void Workload::record_completion(const RequestHeader& header, const crpc::CallResult& result) {
  ApiCall& record = context_.records[header.call_id];
  record.transmit_delay = (result.get_timing().queued + result.get_timing().paced).count();
  record_result(header.call_id, result.status, result.execution,
                result.is_ok() ? "" : result.get_error_message());
  verify_response(header, result);
  if (result.is_ok()) record_success(record);
  if (record.is_pinned != 0 && result.status == crpc::Status::kServerRestarted) is_pin_broken_ = true;
  if (result.status == crpc::Status::kQueueFull) was_queue_full_ = true;
  --pending_count_;
  if (profile_.is_reentrant && result.is_ok() && stop_signal == 0) issue_calls();
  if (result.execution != crpc::Execution::kUnknown || profile_.is_untracked) --context_.unresolved_count;
}

void Workload::record_resolution(const RequestHeader& header, const crpc::CallResult& result) {
  ApiCall& record = context_.records[header.call_id];
  if (record.finish_count == 0) record.is_resolved_early = 1;
  record.resolved_execution = static_cast<std::uint8_t>(result.execution);
  record.resolved_status = static_cast<std::uint8_t>(result.status);
  ++record.resolution_count;
  verify_response(header, result);
  --context_.unresolved_count;
}

}  // namespace chaos
