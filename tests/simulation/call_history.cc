#include "simulation/call_history.h"

#include <algorithm>
#include <cstring>

namespace crpc::simulation {
namespace {

/// A response of up to this size fits one datagram at every MTU.
constexpr std::size_t kMaxAlwaysSmallBytes = 400;
constexpr std::size_t kTimingFrameBytes = 15;

/// Returns pseudo-random bytes that differ for each `stream_index`.
ByteView get_pattern(std::size_t stream_index, std::size_t size) {
  constexpr std::size_t kOffsetCount = 65521;
  static const std::vector<std::byte> kPool = [] {
    Random random(0);
    std::vector<std::byte> bytes(kMaxPayloadBytes + kOffsetCount);
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.draw_bits());
    return bytes;
  }();
  return ByteView(kPool).subspan(stream_index * 37 % kOffsetCount, size);
}

std::size_t get_index_bytes(const CallRecord& call) {
  return call.plan.request_bytes < kCallIndexBytes ? 0 : kCallIndexBytes;
}

ByteView get_request_body(const CallRecord& call) {
  return get_pattern(std::size_t{2} * call.index, call.plan.request_bytes - get_index_bytes(call));
}

/// Returns the longest virtual time that a poll can take: a timer cannot fire in the middle of one.
Duration get_longest_poll(const testing::HardwareOptions& hardware) {
  return hardware.cpu_per_poll + 32 * (hardware.cpu_per_batch + 64 * hardware.cpu_per_datagram);
}

}  // namespace

CallRecord& CallHistory::add_call(SessionRecord& session, CallPlan plan, TimePoint deadline) {
  const auto index = static_cast<std::uint32_t>(calls_.size());
  if (plan.request_bytes < kCallIndexBytes) {
    if (plan.method == kMainMethod && short_call_indices_.size() < kShortMethodCount) {
      plan.method = static_cast<MethodId>(kFirstShortMethod + short_call_indices_.size());
      short_call_indices_.push_back(index);
    } else {
      plan.request_bytes = kCallIndexBytes;
    }
  }
  return calls_.emplace_back(
      CallRecord{index, &session, plan, deadline, cluster_.get_local_time(*session.client.machine)});
}

CallRecord* CallHistory::find_call(MethodId method, ByteView request_prefix) {
  std::uint32_t index = UINT32_MAX;
  if (request_prefix.size() >= kCallIndexBytes) {
    std::memcpy(&index, request_prefix.data(), kCallIndexBytes);
  } else if (const std::size_t offset = method - std::size_t{kFirstShortMethod};
             offset < short_call_indices_.size()) {
    index = short_call_indices_[offset];
  }
  const bool is_known = index < calls_.size() && calls_[index].plan.method == method;
  cluster_.require(is_known, "integrity", "no call has method {} and index {}", method, index);
  return is_known ? &calls_[index] : nullptr;
}

const CallRecord* CallHistory::find_unfinished_call() {
  for (; finished_prefix_count_ < calls_.size(); ++finished_prefix_count_) {
    const CallRecord& call = calls_[finished_prefix_count_];
    if (!call.is_finished()) return &call;
  }
  return nullptr;
}

Buffer CallHistory::build_request(const CallRecord& call) {
  Buffer request(call.plan.request_bytes);
  const ByteView index = std::as_bytes(std::span(&call.index, 1)).first(get_index_bytes(call));
  const ByteView body = get_request_body(call);
  std::copy(body.begin(), body.end(), std::copy(index.begin(), index.end(), request.data()));
  return request;
}

Metadata CallHistory::build_metadata(const CallRecord& call) {
  Metadata metadata;
  if (call.plan.metadata_bytes > 0) {
    metadata.set("k", as_text(get_pattern(std::size_t{2} * call.index + 1, call.plan.metadata_bytes)
                                  .subspan(kMinMetadataBytes)));
  }
  return metadata;
}

ByteView CallHistory::get_response(const CallRecord& call) {
  return get_pattern(std::size_t{2} * call.index + 1, call.plan.response_bytes);
}

std::string CallHistory::get_error_text(const CallRecord& call) {
  return fmt::format("<error of call {}>", call.index);
}

void CallHistory::check_request(const CallRecord& call, ByteView request, ByteView metadata) {
  cluster_.require(as_text(metadata) == as_text(build_metadata(call).get_bytes()), "integrity",
                   "call {} has {} bytes of metadata that differ from the {} submitted", call.index,
                   metadata.size(), call.plan.metadata_bytes);
  cluster_.require(request.size() == call.plan.request_bytes &&
                       as_text(request.subspan(get_index_bytes(call))) == as_text(get_request_body(call)),
                   "integrity", "call {} has {} request bytes that differ from the {} submitted", call.index,
                   request.size(), call.plan.request_bytes);
}

void CallHistory::check_transmission(const CallRecord& call, MethodId method, Duration budget) {
  cluster_.require(method == call.plan.method, "integrity", "call {} is transmitted with method {}",
                   call.index, method);
  cluster_.require(!call.completion, "not-executed", "call {} is transmitted after its completion",
                   call.index);
  const Machine& client = *call.session->client.machine;
  const Duration remaining_time = std::max(0ns, call.deadline - cluster_.get_local_time(client));
  cluster_.require(budget - get_longest_poll(client.options.hardware) <= remaining_time, "deadline",
                   "call {} is transmitted with a budget of {} ns but has {} ns left", call.index,
                   budget.count(), remaining_time.count());
}

void CallHistory::record_execution(CallRecord& call, const Process& server, const ServerCall& server_call) {
  cluster_.write_trace("m{} runs call {}", server.machine->index, call.index);
  cluster_.require(!call.has_run, "at-most-once", "call {} ran twice", call.index);
  cluster_.require(!call.is_declared_not_executed, "not-executed",
                   "call {} ran after the client was told that it never would", call.index);
  SessionRecord& session = *call.session;
  cluster_.require(session.server == server.machine && call.addressed_generation == server.generation,
                   "incarnation", "call {} ran in process {} of m{}, to which it was not sent", call.index,
                   server.generation, server.machine->index);
  if (!session.server_generation) session.server_generation = server.generation;
  cluster_.require(!session.options.pin_incarnation || session.server_generation == server.generation,
                   "incarnation", "call {} of pinned session {} ran in a second process", call.index,
                   session.index);
  check_request(call, server_call.request(), server_call.get_metadata().get_bytes());
  call.has_run = true;
}

void CallHistory::record_refusal(CallRecord& call) {
  cluster_.require(!call.has_run || call.is_refused_by_handler(), "not-executed",
                   "call {} is reported as not executed but its handler ran", call.index);
  call.is_declared_not_executed = true;
}

void CallHistory::record_completion(CallRecord& call, const CallResult& result) {
  if (cluster_.is_tracing()) {
    cluster_.write_trace("call {} completes: {} {} {}", call.index, to_string(result.status),
                         to_string(result.execution), result.get_error_message());
  }
  cluster_.require(!call.completion, "completion", "call {} completed twice", call.index);
  check_completion_time(call, result);
  check_execution(call, result);
  call.completion = {result.status, result.execution};
  if (result.execution != Execution::kUnknown) return;
  const Machine* const client = call.session->client.machine;
  cluster_.simulation.schedule_task(client->options.tuning.give_up_timeout, [this, &call, client] {
    if (call.has_run && !call.is_answered) cluster_.hung_pairs.emplace(client, call.session->server);
  });
}

bool CallHistory::may_lose_connection(const CallRecord& call) const {
  return cluster_.may_lose_connections ||
         cluster_.hung_pairs.contains({call.session->client.machine, call.session->server});
}

void CallHistory::record_resolution(CallRecord& call, const CallResult& result) {
  cluster_.write_trace("call {} is resolved: {} {}", call.index, to_string(result.status),
                       to_string(result.execution));
  cluster_.require(call.is_resolution_pending(), "resolution",
                   "call {} was resolved twice or without an unknown completion", call.index);
  cluster_.require(result.execution != Execution::kUnknown || result.status == Status::kOutcomeUnknown ||
                       result.status == Status::kHandlerAborted || may_lose_connection(call) ||
                       !call.session->client.is_alive(),
                   "resolution", "call {} stays unknown although no fault could end its connection",
                   call.index);
  check_execution(call, result);
  call.resolution = {result.status, result.execution};
}

void CallHistory::check_completion_time(const CallRecord& call, const CallResult& result) {
  const Process& client = call.session->client;
  if (!client.is_alive()) return;  // The process may have been paused until it was terminated.
  // A handler that consumes CPU time moves its thread ahead of the machine.
  const TimePoint now = cluster_.has_overload || client.machine->has_stalled
                            ? client.endpoint->get_time()
                            : cluster_.get_local_time(*client.machine);
  const Duration tolerance = 2 * get_longest_poll(client.machine->options.hardware);
  // The stall of one thread excuses no other.
  const std::size_t thread_index = client.machine->find_thread_index(*client.endpoint);
  const TimePoint due_time = std::max(call.deadline, client.machine->resume_time);
  Duration lateness = now - due_time;
  for (const Machine::Stall& stall : client.machine->stalls) {
    if (stall.thread_index == thread_index)
      lateness -= std::max(0ns, std::min(now, stall.end_time) - std::max(due_time, stall.start_time));
  }
  cluster_.require(lateness <= tolerance, "deadline", "call {} completed {} ns after its deadline",
                   call.index, lateness.count());
  // Either side may refuse a call that has too little time left, but never abandons one early.
  // After a jump, the server's clock can be past the deadline when the client's is not.
  const bool has_expired_in_server = result.execution == Execution::kExecuted &&
                                     may_response_expire(call, cluster_.simulation.get_time()) &&
                                     call.session->server->clock_offset > Duration::zero();
  if (result.status == Status::kTimeout && result.execution != Execution::kNotExecuted &&
      !has_expired_in_server) {
    cluster_.require(call.deadline - now <= tolerance, "deadline", "call {} timed out {} ns early",
                     call.index, (call.deadline - now).count());
  }
}

void CallHistory::check_response(const CallRecord& call, const CallResult& result) {
  if (!result.is_ok()) return;
  cluster_.require(as_text(result.response()) == as_text(get_response(call)), "own-response",
                   "call {} received {} bytes that differ from its response of {}", call.index,
                   result.response().size(), call.plan.response_bytes);
}

void CallHistory::check_execution(CallRecord& call, const CallResult& result) {
  check_response(call, result);

  switch (result.execution) {
    case Execution::kExecuted:
      cluster_.require(call.has_run && !call.is_refused_by_handler() && !call.is_unknown_to_handler() &&
                           !call.is_aborted(),
                       "executed",
                       "call {} is reported as executed but its handler did not run or stated otherwise",
                       call.index);
      break;
    case Execution::kNotExecuted:
      record_refusal(call);
      break;
    case Execution::kUnknown:
      // A crashed process transmits without reaching the network.
      cluster_.require(call.addressed_generation || !call.session->client.is_alive(), "unknown",
                       "call {} is reported as unknown but was never transmitted", call.index);
      break;
  }
  if (!is_status_justified(call, result)) {
    cluster_.require(false, "status", "nothing in the history explains the result of call {}: {} {} \"{}\"",
                     call.index, to_string(result.status), to_string(result.execution),
                     result.get_error_message());
  }
}

// Either the server has since dropped every key that the client offered when it transmitted the call, or the
// call timed out after a HELLO that was in flight during the rotation.
bool CallHistory::is_overtaken_by_key_rotation(const CallRecord& call) const {
  if (!cluster_.has_retired_key) return false;
  if (!call.addressed_generation) return call.session->client.endpoint->get_time() >= call.deadline;
  return std::ranges::all_of(call.offered_key_ids, [&](detail::KeyId id) {
    return call.session->server->dropped_key_ids.contains(id);
  });
}

// The clocks of all machines start together, and only jump forward.
bool CallHistory::may_response_expire(const CallRecord& call, TimePoint time) const {
  return call.plan.response_bytes > kMaxAlwaysSmallBytes && !call.plan.expects_resolution &&
         time + call.session->server->clock_offset + call.session->client.machine->clock_offset >=
             call.deadline;
}

bool CallHistory::is_status_justified(const CallRecord& call, const CallResult& result) const {
  const SessionRecord& session = *call.session;
  const Limits& client_limits = session.client.machine->options.limits;
  const Limits& server_limits = session.server->options.limits;
  const std::size_t message_limit =
      std::min(client_limits.max_message_bytes, server_limits.max_message_bytes);
  const CallPlan& plan = call.plan;
  const bool is_executed = result.execution == Execution::kExecuted && call.is_answered;
  const bool is_refused = result.execution == Execution::kNotExecuted;
  // A call that is abandoned while it pulls a response of several datagrams is known to have run.
  // If it expects a resolution, it must get the response as that.
  const bool can_be_abandoned =
      result.execution != Execution::kExecuted ||
      (is_executed && !plan.expects_resolution &&
       plan.response_bytes > std::min(kMaxAlwaysSmallBytes, message_limit - kTimingFrameBytes));
  const bool is_resolution = call.completion.has_value();
  const auto has_own_error = [&] {
    return result.get_error_code() == (plan.answer == Answer::kReportUnknown ? 0 : ~call.index) &&
           result.get_error_message().find(get_error_text(call)) != std::string::npos;
  };
  switch (result.status) {
    case Status::kOk:
      return is_executed && plan.answer == Answer::kRespond &&
             std::max(plan.request_bytes, plan.response_bytes) <= message_limit;
    case Status::kTimeout:
      return can_be_abandoned;
    case Status::kCancelled:
      return can_be_abandoned && (call.is_cancelled || is_resolution);
    case Status::kQueueFull:
      // An empty request takes nothing of max_queued_bytes.
      return is_refused && !call.addressed_generation &&
             result.get_error_message().find("no room for 0 bytes") == std::string::npos;
    case Status::kServerOverloaded:
      return is_refused;
    case Status::kOutcomeUnknown:
      return result.execution == Execution::kUnknown && call.is_unknown_to_handler() && has_own_error();
    case Status::kServerDraining:
      return is_refused && (session.server->has_drained || cluster_.may_impersonate_server);
    case Status::kUnavailable:
      if (result.get_error_message().starts_with("the server is down"))
        return is_refused && !call.addressed_generation && !call.waits_for_ready() &&
               cluster_.silences.has_silence_since(
                   {session.client.machine->index, session.client.generation, session.server->index},
                   call.submit_time);
      return is_refused && call.is_answered && has_own_error();
    case Status::kUnknownMethod:
      return is_refused && plan.method == kUnregisteredMethod;
    case Status::kRequestTooLarge:
      return is_refused && plan.request_bytes > message_limit;
    case Status::kResponseTooLarge:
      return is_executed && plan.response_bytes > message_limit;
    case Status::kHandlerError:
      return is_executed && plan.answer == Answer::kFail && has_own_error();
    case Status::kHandlerAborted:
      return result.execution == Execution::kUnknown && call.is_aborted();
    case Status::kSessionReset:
      return may_lose_connection(call);
    case Status::kServerRestarted:
      // A restart after a complete drain fails only the calls of pinned sessions, as not executed.
      return (session.server->generation > 0 || cluster_.may_impersonate_server) &&
             (may_lose_connection(call) || (is_refused && session.options.pin_incarnation));
    case Status::kClosed:
      return session.is_closed || !session.client.is_alive();
    case Status::kAuthenticationFailed:
      return is_refused && (cluster_.may_fail_authentication || is_overtaken_by_key_rotation(call));
    default:
      return false;
  }
}

}  // namespace crpc::simulation
