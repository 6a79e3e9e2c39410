#include "simulation/workload.h"

#include <algorithm>
#include <memory>

#include "simulation/delayed_holder.h"
#include "simulation/queue_checker.h"
#include "simulation/resumption_role.h"
#include "util/clock.h"
#include "wire/entries.h"

namespace crpc::simulation {
namespace {
constexpr std::size_t kMaxRandomCallCount = 600;
/// Few enough that the sequence window stays at 64.
constexpr std::uint32_t kChainBatchCalls = 10;

}  // namespace

Workload::Workload(Cluster& cluster, CallHistory& history)
    : cluster_(cluster), random_(cluster.random), history_(history) {}

void Workload::start_endpoint(Machine& machine, Endpoint& endpoint) {
  Process& process = processes_.emplace_back(Process{&machine, machine.generation, &endpoint});
  if (!machine.is_server) return;
  for (detail::HeldCalls* socket : detail::HeldCalls::list_sockets(endpoint)) {
    socket->set_holder(std::make_shared<DelayedHolder>(
        cluster_, *socket, abort_probability_,
        [this](CallRecord& call, ServerCall& server_call) { answer_call(call, server_call); }));
  }
  const Handler handler = [this, &process](ServerCall call) { handle_call(process, call); };
  endpoint.register_method(kMainMethod, handler);
  for (MethodId offset = 0; offset < kShortMethodCount; ++offset) {
    endpoint.register_method(kFirstShortMethod + offset, handler);
  }
}

void Workload::run_random_action() {
  // Half of the actions go to the last machine, so that one client's connections are busy.
  const Machine& machine =
      random_.draw_event(0.5) ? cluster_.machines.back() : random_.draw_element(cluster_.machines);
  if (!machine.node->is_running() || machine.node->is_paused()) return;
  run_action(*std::find_if(processes_.rbegin(), processes_.rend(),
                           [&](const Process& process) { return process.machine == &machine; }));
}

void Workload::run_action(const Process& process) {
  if (is_stopped_ || history_.get_calls().size() >= kMaxRandomCallCount) return;
  SessionRecord& session = draw_session(process);
  if (random_.draw_event(churn_probability_)) {
    const bool closes = random_.draw_event(0.5);
    cluster_.count_event("action", closes ? "close_session" : "release_session");
    cluster_.write_trace("session {} is {}", session.index, closes ? "closed" : "released");
    const Session handle = session.handle;
    if (!closes || random_.draw_event(0.9)) session.handle = {};
    if (closes) {
      session.is_closed = true;
      handle.close();
    }
  } else if (random_.draw_event(cancel_probability_)) {
    cancel_recent_call(session);
  } else if (random_.draw_event(0.03)) {
    wait_for_capacity(session);
  } else if (random_.draw_event(window_action_probability_)) {
    random_.draw_event(0.5) ? fill_window(session) : start_long_call(session);
  } else {
    const std::size_t call_count = random_.draw_event(0.15) ? random_.draw_log_uniform(2, 40) : 1;
    for (std::size_t index = 0; index < call_count && session.handle; ++index) {
      const CallPlan plan = draw_plan(session);
      submit_call(session, plan, draw_call_options());
    }
  }
}

void Workload::fill_window(const SessionRecord& sibling) {
  cluster_.count_event("action", "fill_window");
  const auto call_count = static_cast<std::uint32_t>(random_.draw_log_uniform(64, 400));
  SessionRecord& session = open_session(sibling.client, *sibling.server, call_count);
  for (std::size_t index = 0; index < call_count && session.handle; ++index) {
    const CallPlan plan =
        random_.draw_event(0.2) ? draw_plan(session) : CallPlan{.response_bytes = random_.draw_index(400)};
    submit_call(session, plan, draw_call_options());
  }
}

// The handler waits for the chain, so it would deadlock if it held back the watermark.
void Workload::start_long_call(const SessionRecord& sibling) {
  cluster_.count_event("action", "long_call");
  SessionRecord& call_session = open_session(sibling.client, *sibling.server);
  SessionRecord& chain_session = open_session(sibling.client, *sibling.server, kChainBatchCalls);
  call_session.is_exclusive = chain_session.is_exclusive = true;
  CallPlan plan = draw_plan(call_session);
  plan.dispatch = Dispatch::kAfterCallChain;
  const std::uint32_t call_index = submit_call(call_session, plan, draw_call_options()).index;
  held_answers_[call_index] = [] {};
  // The call itself can keep such a server at a limit, and the chain then waits behind the client's backoff.
  const Machine& server = *sibling.server;
  if (server.has_small_memory() || server.options.limits.max_deferred_calls < Limits{}.max_deferred_calls)
    cluster_.simulation.schedule_task(3s, [this, call_index] { release_held_answer(call_index); });
  continue_call_chain(chain_session, call_index, random_.draw_uniform(15, 40));
}

void Workload::continue_call_chain(SessionRecord& session, std::uint32_t held_call_index,
                                   std::size_t batch_count) {
  if (batch_count == 0 || !session.client.is_alive()) return release_held_answer(held_call_index);
  for (std::size_t index = 1; index < kChainBatchCalls; ++index) submit_call(session, {}, {.timeout = 24h});
  submit_call(session, {}, {.timeout = 24h},
              [=, this, &session] { continue_call_chain(session, held_call_index, batch_count - 1); });
}

void Workload::release_held_answer(std::uint32_t call_index) {
  if (const auto entry = held_answers_.extract(call_index)) entry.mapped()();
}

void Workload::start_overload() {
  Machine& server = cluster_.draw_server();
  CallPlan plan{.expects_resolution = random_.draw_event(0.5)};
  Duration service_time = 12ms;  // Of a message on the slow link.
  if (random_.draw_event(0.4)) {
    service_time = plan.handler_cpu_time = random_.draw_duration(1ms, 4ms);
  } else {
    (random_.draw_event(0.5) ? plan.request_bytes : plan.response_bytes) = 150'000;
  }
  const Duration timeout = service_time * random_.draw_uniform(8, 30);
  const Duration interval = service_time * processes_.size() / random_.draw_uniform(2, 4);
  for (const Process& process : processes_)
    continue_overload(open_session(process, server, 32), plan, timeout, interval, 500ms / interval);
}

void Workload::continue_overload(SessionRecord& session, const CallPlan& plan, Duration timeout,
                                 Duration interval, std::size_t call_count) {
  if (call_count == 0 || is_stopped_ || !session.handle || !session.client.is_alive()) return;
  if (!session.client.machine->node->is_paused()) submit_call(session, plan, {.timeout = timeout});
  cluster_.simulation.schedule_task(
      interval, [=, this, &session] { continue_overload(session, plan, timeout, interval, call_count - 1); });
}

SessionRecord& Workload::draw_session(const Process& process) {
  std::vector<SessionRecord*> candidates;
  for (SessionRecord& session : sessions_) {
    if (session.handle && !session.is_exclusive && session.client.is_alive() &&
        session.client.endpoint == process.endpoint) {
      candidates.push_back(&session);
    }
  }
  if (candidates.empty() || (candidates.size() < 4 && random_.draw_event(0.1))) {
    return open_session(process, cluster_.draw_server());
  }
  return *random_.draw_element(candidates);
}

SessionRecord& Workload::open_session(const Process& client, Machine& server, std::uint32_t min_slot_count) {
  SessionOptions options{
      .slot_count = std::max(min_slot_count, random_.draw_value<std::uint32_t>({1, 1, 2, 3, 8, 32, 300})),
      .pin_incarnation = random_.draw_event(0.15)};
  if (random_.draw_event(0.6)) {
    options.credit_count = options.slot_count + random_.draw_value<std::uint32_t>({0, 1, 2, 7, 40});
  }
  if (options.slot_count == 32 && sessions_.size() % 2 == 0) options.slot_count = 0;  // The default.
  if (random_.draw_event(0.15)) options.max_queued_calls = random_.draw_value<std::uint32_t>({1, 2, 8});
  options.service_name = server.node->get_service_name();
  if (cluster_.resumes_connections && random_.draw_event(0.6)) options.connection_index = 1;
  cluster_.write_trace("m{} opens session {} to m{}: slots={} credits={} pinned={}", client.machine->index,
                       sessions_.size(), server.index, options.slot_count, options.credit_count,
                       options.pin_incarnation);
  SessionRecord& session = sessions_.emplace_back(
      SessionRecord{sessions_.size(), client, &server, options,
                    client.endpoint->open_session(server.node->get_address(), options)});
  if (cluster_.resumes_connections)
    set_resumption_role(session.handle, options.connection_index == 0 ? detail::ResumptionRole::kKeepsSecrets
                                                                      : detail::ResumptionRole::kResumes);
  session.peer_id = static_cast<detail::ClientSession&>(session.handle.get_backend()).peer->id;
  client.machine->peer_ids.insert(session.peer_id);
  return session;
}

std::size_t Workload::draw_message_bytes(const SessionRecord& session) {
  if (!random_.draw_event(large_probability_)) return random_.draw_log_uniform(1, 400) - 1;
  const testing::NodeOptions& client = session.client.machine->options;
  const testing::NodeOptions& server = session.server->options;
  const std::size_t limit = std::min(client.limits.max_message_bytes, server.limits.max_message_bytes);
  if (limit < kMaxPayloadBytes && random_.draw_event(0.2)) return limit + random_.draw_index(2);
  if (random_.draw_event(0.02)) return detail::kMaxSmallMessageBytes + random_.draw_index(2);
  if (random_.draw_event(0.4)) {
    // Around a multiple of the payload of a datagram, whatever the exact size of the headers.
    const std::size_t payload_bytes =
        std::min({client.tuning.mtu, server.tuning.mtu, client.hardware.mtu}) - random_.draw_uniform(40, 130);
    const std::size_t multiple = payload_bytes * random_.draw_value<std::size_t>({1, 1, 2, 3});
    return multiple + random_.draw_index(2);
  }
  return random_.draw_log_uniform(500, random_.draw_event(0.005) ? kMaxPayloadBytes : 40'000);
}

CallPlan Workload::draw_plan(const SessionRecord& session) {
  CallPlan plan{.request_bytes = draw_message_bytes(session),
                .response_bytes = draw_message_bytes(session),
                .expects_resolution = random_.draw_event(0.8)};
  if (random_.draw_event(metadata_probability_)) {
    plan.metadata_bytes =
        std::min(kMaxMetadataBytes, random_.draw_log_uniform(kMinMetadataBytes, 2 * kMaxMetadataBytes));
  }
  if (random_.draw_event(error_probability_)) {
    plan.answer = random_.draw_value(
        {Answer::kFail, Answer::kRefuse, Answer::kReportUnknown, Answer::kThrow, Answer::kDrop});
    if (random_.draw_event(0.2)) plan.method = kUnregisteredMethod;
  }
  const bool is_withheld = plan.answer == Answer::kRespond && random_.draw_event(withholding_probability_);
  const bool is_held = cluster_.holding_random.draw_event(holding_probability_);
  if (is_withheld || is_held || random_.draw_event(deferral_probability_)) {
    plan.dispatch =
        is_withheld ? Dispatch::kWithheld
        : is_held
            ? Dispatch::kHeld
            : random_.draw_value({Dispatch::kEndpointTask, Dispatch::kExternalTask, Dispatch::kNestedCall});
    plan.handler_delay = random_.draw_duration(100ns, random_.draw_event(0.01) ? 3s : cluster_.latency * 100);
  }
  return plan;
}

CallOptions Workload::draw_call_options() {
  CallOptions options{
      .timeout = random_.draw_value<Duration>({1s, 24h, Duration::max()}),
      .priority = random_.draw_value({Priority::kLow, Priority::kNormal, Priority::kNormal, Priority::kHigh}),
      .record_timing = random_.draw_event(0.1)};
  if (random_.draw_event(short_timeout_probability_)) {
    options.timeout =
        random_.draw_event(0.02) ? 0ns : random_.draw_duration(cluster_.latency / 2, cluster_.latency * 300);
  }
  return options;
}

CallRecord& Workload::submit_call(SessionRecord& session, const CallPlan& plan, CallOptions options,
                                  std::function<void()> continuation) {
  const TimePoint now = session.client.is_alive() ? session.client.endpoint->get_time()
                                                  : cluster_.get_local_time(*session.client.machine);
  CallRecord& call = history_.add_call(
      session, plan, std::clamp(options.deadline, now, detail::add_saturating(now, options.timeout)));
  cluster_.write_trace(
      "call {} on session {}: request={} response={} answer={} dispatch={} delay_ns={} timeout_ns={}",
      call.index, session.index, call.plan.request_bytes, plan.response_bytes, static_cast<int>(plan.answer),
      static_cast<int>(plan.dispatch), plan.handler_delay.count(), (call.deadline - now).count());
  if (plan.expects_resolution) {
    options.on_resolution = [this, &call](const CallResult& result) {
      history_.record_resolution(call, result);
      run_reentrant_action(*call.session);
    };
  }
  const auto queue_checker = std::make_shared<QueueChecker>(cluster_, call);
  auto callback = [this, &call, weak_checker = std::weak_ptr(queue_checker),
                   continuation = std::move(continuation)](const CallResult& result) {
    if (const auto checker = weak_checker.lock()) checker->check_submission();
    history_.record_completion(call, result);
    if (continuation) continuation();
    run_reentrant_action(*call.session);
    history_.check_response(call, result);  // The bytes must stay valid whatever the callback did.
  };
  const Metadata metadata = CallHistory::build_metadata(call);
  options.metadata = metadata;
  options.wait_for_ready = call.waits_for_ready();
  const Buffer request = CallHistory::build_request(call);
  const Session handle = session.handle;
  call.id = random_.draw_event(0.5)
                ? handle.call(call.plan.method, request, options, std::move(callback))
                : handle.call(call.plan.method, request.get_view(), options, std::move(callback));
  queue_checker->check_submission();
  return call;
}

void Workload::run_reentrant_action(SessionRecord& session) {
  if (is_stopped_ || !random_.draw_event(reentrancy_probability_)) return;
  if (session.client.is_alive()) {
    run_action(session.client);
  } else if (session.handle) {
    cluster_.count_event("action", "call_during_destruction");
    submit_call(session, {}, {});
  }
}

void Workload::cancel_recent_call(const SessionRecord& session) {
  // Completed calls are included: their ids must not match a later call.
  auto& calls = history_.get_calls();
  const auto call = std::find_if(calls.rbegin(), calls.rend(), [&](const CallRecord& candidate) {
    return candidate.session == &session && candidate.id != 0 &&
           random_.draw_event(candidate.completion ? 0.1 : 0.5);
  });
  if (call == calls.rend()) return;
  cluster_.count_event("action", "cancel");
  cluster_.write_trace("call {} is cancelled", call->index);
  call->is_cancelled = true;
  Session(session.handle).cancel(call->id);
}

void Workload::wait_for_capacity(SessionRecord& session) {
  cluster_.count_event("action", "notify_on_capacity");
  ++capacity_waiter_count_;
  const std::size_t request_bytes = draw_message_bytes(session);
  cluster_.write_trace("session {} waits for capacity of {} bytes", session.index, request_bytes);
  Session(session.handle)
      .notify_on_capacity(request_bytes, [this, &session, has_run = std::make_shared<bool>()] {
        cluster_.require(!std::exchange(*has_run, true), "capacity", "a callback of session {} ran twice",
                         session.index);
        --capacity_waiter_count_;
        run_reentrant_action(session);
      });
}

void Workload::handle_call(Process& server, ServerCall& server_call) {
  CallRecord* call = history_.find_call(server_call.get_method(), server_call.request());
  if (call == nullptr) return;
  history_.record_execution(*call, server, server_call);
  if (!is_stopped_ && server.is_alive() && random_.draw_event(handler_crash_probability_)) {
    cluster_.count_event("fault", "restart_in_handler");
    cluster_.terminate_process(*server.machine, true);
    server.machine->node->start();
  }
  const CallPlan& plan = call->plan;
  const Duration cpu_time = plan.handler_cpu_time + std::exchange(server.machine->handler_stall, {});
  if (cpu_time > 0ns && server.is_alive()) consume_cpu_time(server, cpu_time);
  if (plan.dispatch == Dispatch::kInline || !server.is_alive()) {
    answer_call(*call, server_call);
    if (plan.answer == Answer::kThrow) throw std::runtime_error(CallHistory::get_error_text(*call));
    return;
  }
  check_deferral(server, *call);
  if (plan.dispatch == Dispatch::kWithheld && withhold_response(server, *call, server_call)) return;
  if (plan.dispatch == Dispatch::kHeld) {
    auto* const holder = static_cast<DelayedHolder*>(detail::HeldCalls::get_socket(server_call).get_holder());
    return holder->hold_call(*call, server_call);
  }
  const TimePoint deadline = server_call.get_deadline();
  auto answer = [this, call, deferred = std::make_shared<ServerCall>(std::move(server_call))] {
    history_.check_request(*call, deferred->request(), deferred->get_metadata().get_bytes());
    answer_call(*call, *deferred);
    *deferred = {};
  };
  if (plan.dispatch == Dispatch::kEndpointTask || plan.dispatch == Dispatch::kWithheld) {
    server.endpoint->schedule_task(plan.handler_delay, answer);
  } else if (plan.dispatch == Dispatch::kExternalTask) {
    cluster_.simulation.schedule_task(plan.handler_delay, answer);
  } else if (plan.dispatch == Dispatch::kAfterCallChain) {
    if (!held_answers_.contains(call->index)) return answer();
    held_answers_[call->index] = answer;
  } else {
    cluster_.count_event("action", "nested_call");
    SessionRecord& session = draw_session(server);
    // The timeout is finite because nested calls can wait for each other's slots.
    submit_call(session, draw_plan(session), {.timeout = cluster_.latency * 300, .deadline = deadline},
                answer);
  }
}

bool Workload::withhold_response(Process& server, CallRecord& call, ServerCall& server_call) {
  const ResponseGroupId group_id = call.index / 16 % 3;
  if (!server_call.try_withhold_response(group_id, CallHistory::get_response(call))) return false;
  cluster_.count_event("action", "withhold_response");
  std::vector<CallRecord*>& group = withheld_calls_[{&server, group_id}];
  group.push_back(&call);
  server.endpoint->schedule_task(call.plan.handler_delay, [this, &server, &group, group_id] {
    for (CallRecord* member : std::exchange(group, {})) {
      cluster_.write_trace("call {} is answered", member->index);
      member->is_answered = true;
    }
    server.endpoint->send_withheld_responses(group_id);
  });
  return true;
}

// The limit does not refuse a method that has always answered inline. A call counts against the home thread
// of its socket, which the handler cannot see; check_limits holds each thread to the limit.
void Workload::check_deferral(const Process& server, const CallRecord& call) {
  Machine& machine = *server.machine;
  const std::size_t full_thread_count = machine.count_threads_at_deferral_limit();
  if (machine.deferring_methods.insert(call.plan.method).second) {
    // The gauges of a multi-threaded server lag by the current poll.
    if (full_thread_count > 0 || machine.options.thread_count > 1) ++machine.unforeseen_deferral_count;
    return;
  }
  cluster_.require(full_thread_count < machine.options.thread_count, "limit",
                   "call {} was admitted beyond max_deferred_calls of {}", call.index,
                   machine.options.limits.max_deferred_calls);
}

void Workload::consume_cpu_time(const Process& server, Duration duration) {
  cluster_.stall_thread(*server.machine, server.machine->find_thread_index(*server.endpoint), duration);
}

void Workload::answer_call(CallRecord& call, ServerCall& server_call) {
  cluster_.write_trace("call {} is answered", call.index);
  call.is_answered = true;
  if (call.plan.answer == Answer::kRespond && call.plan.response_bytes > detail::kMaxSmallMessageBytes)
    call.session->server->large_response_bytes += call.plan.response_bytes;
  if (call.plan.answer == Answer::kFail) {
    server_call.fail(CallHistory::get_error_text(call), ~call.index);
  } else if (call.plan.answer == Answer::kRefuse) {
    server_call.refuse(CallHistory::get_error_text(call), Status::kUnavailable, ~call.index);
  } else if (call.plan.answer == Answer::kReportUnknown) {
    server_call.report_unknown_outcome(CallHistory::get_error_text(call));
  } else if (call.plan.answer == Answer::kRespond && random_.draw_event(0.5)) {
    server_call.respond(Buffer::copy_from(CallHistory::get_response(call)));
  } else if (call.plan.answer == Answer::kRespond) {
    server_call.respond(CallHistory::get_response(call));
  }
}

}  // namespace crpc::simulation
