#include "serve/account_handler.h"

namespace ledger {

AccountHandler::AccountHandler(AccountTable& accounts, ExecutionLog* execution_log,
                               crpc::Duration handler_time)
    : accounts_(accounts), handler_time_(handler_time) {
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
  // A smaller table stays in the processor's cache.
  constexpr std::uint32_t kMinPrefetchedAccountCount = 50000;
  if (accounts_.get_account_count() >= kMinPrefetchedAccountCount) {
    endpoint.set_prefetch_callback(
        [this](crpc::MethodId method, crpc::ByteView request) { prefetch_account(method, request); });
  }
  const crpc::MethodOptions options{.name = kAccountMethodName};
  if (log_writer_ || handler_time_ > crpc::Duration::zero())
    return endpoint.register_method(
        kAccountMethod, [this](crpc::ServerCall call) { handle_call(call); }, options);
  // Without those steps, the request stays in registers.
  endpoint.register_method(
      kAccountMethod,
      [this](crpc::ServerCall call) {
        const std::optional<Request> request = decode_request(call.request());
        if (!request || request->handler_ns != 0) [[unlikely]]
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
}

void AccountHandler::handle_call(crpc::ServerCall& call) {
  const std::optional<Request> request = decode_request(call.request());
  if (!request) return reject_request(call);
  if (log_writer_ && !log_writer_->append_call_id(request->call_id)) {
    return call.refuse(fmt::system_error(errno, "cannot extend the execution log").what());
  }

  ++run_count_;
  spin_for(handler_time_ + crpc::Duration(request->is_slow != 0 ? 0 : request->handler_ns));
  apply_request(call, *request);
}

void AccountHandler::reject_request(crpc::ServerCall& call) {
  ++invalid_request_count_;
  refuse_invalid_request(call);
}

void refuse_invalid_request(crpc::ServerCall& call) {
  call.refuse(fmt::format("the request of {} bytes is not a valid ledger message", call.request().size()),
              crpc::Status::kInvalidMessage);
}

}  // namespace ledger
