#include "serve/account_handler.h"

namespace ledger {
namespace {

bool can_wait_for_start(const crpc::ServerCall& call) {
  return !call.is_cancelled() && call.get_remaining_time() > StandaloneGuard::kStartDelay;
}

/// A restart then gives one status from the predecessor's drain until this server's start.
void refuse_during_start(crpc::ServerCall& call) {
  call.refuse("the server is starting", crpc::Status::kServerDraining);
}

}  // namespace

AccountHandler::AccountHandler(AccountTable& accounts, Replica* replica, ExecutionLog* execution_log,
                               crpc::Duration handler_time, StandaloneGuard* guard)
    : accounts_(accounts), replica_(replica), guard_(guard), handler_time_(handler_time) {
  if (execution_log != nullptr) log_writer_.emplace(*execution_log);
}

[[gnu::always_inline]] inline void AccountHandler::apply_request(crpc::ServerCall& call,
                                                                 const Request& request) {
  call.respond_in_place(request.response_bytes,
                        [response = accounts_.apply_request(request)](std::span<std::byte> message) {
                          encode_message(response, message);
                        });
}

void AccountHandler::attach_endpoint(crpc::Endpoint& endpoint) {
  endpoint_ = &endpoint;
  if (replica_ != nullptr) {
    replica_->register_methods(endpoint);
    if (replica_->get_options().role == Role::kPrimary)
      commit_stream_ = std::make_unique<CommitStream>(*replica_, endpoint);
  } else {
    guard_->register_methods(endpoint);
  }
  // A smaller table stays in the processor's cache.
  constexpr std::uint32_t kMinPrefetchedAccountCount = 50000;
  if (accounts_.get_account_count() >= kMinPrefetchedAccountCount) {
    endpoint.set_prefetch_callback(
        [this](crpc::MethodId method, crpc::ByteView request) { prefetch_account(method, request); });
  }
  const crpc::MethodOptions options{.name = "ledger/Account"};
  if (replica_ != nullptr || log_writer_ || handler_time_ > crpc::Duration::zero())
    return endpoint.register_method(
        kAccountMethod, [this](crpc::ServerCall call) { handle_call(call); }, options);
  // Without those steps, the request stays in registers.
  endpoint.register_method(
      kAccountMethod,
      [this](crpc::ServerCall call) {
        const std::optional<Request> request = decode_request(call.request());
        if (!request || request->handler_ns != 0 || guard_->get_state() != StandaloneGuard::State::kServing)
            [[unlikely]]
          return handle_call(call);
        ++run_count_;
        apply_request(call, *request);
      },
      options);
}

void AccountHandler::prefetch_account(crpc::MethodId method, crpc::ByteView message) {
  if (method != kAccountMethod || message.size() < kHeaderBytes) return;
  const std::uint32_t account = load_value<Request>(message).account;
  if (account >= accounts_.get_account_count()) return;
  accounts_.prefetch_account(account);
  if (commit_stream_) replica_->get_table().prefetch_version(account);
}

void AccountHandler::handle_call(crpc::ServerCall& call) {
  const std::optional<Request> request = decode_request(call.request());
  if (!request) return reject_request(call);
  if (replica_ != nullptr) {
    const char* refusal = replica_->admit_operation(*endpoint_, request->operation);
    if (refusal == nullptr && commit_stream_) refusal = commit_stream_->admit_call();
    if (refusal != nullptr) return call.refuse(refusal);
  } else if (guard_->get_state() != StandaloneGuard::State::kServing) {
    return hold_call(call);
  }
  if (log_writer_ && !log_writer_->append_call_id(request->call_id)) {
    return call.refuse(fmt::system_error(errno, "cannot extend the execution log").what());
  }

  ++run_count_;
  spin_for(handler_time_ + crpc::Duration(request->is_slow != 0 ? 0 : request->handler_ns));
  if (commit_stream_ && request->account < accounts_.get_account_count())
    return commit_stream_->execute_call(call, *request);
  apply_request(call, *request);
}

void AccountHandler::hold_call(crpc::ServerCall& call) {
  if (guard_->get_state() == StandaloneGuard::State::kRefusing) return call.refuse(StandaloneGuard::kRefusal);
  if (!can_wait_for_start(call)) return refuse_during_start(call);
  crpc::Endpoint::get_current()->schedule_task(
      std::chrono::milliseconds(10), [this, deferred = std::make_shared<crpc::ServerCall>(std::move(call))] {
        if (!can_wait_for_start(*deferred)) return refuse_during_start(*deferred);
        handle_call(*deferred);
      });
}

void AccountHandler::reject_request(crpc::ServerCall& call) {
  ++invalid_request_count_;
  call.refuse(fmt::format("the request of {} bytes is not a valid ledger message", call.request().size()),
              crpc::Status::kInvalidMessage);
}

}  // namespace ledger
