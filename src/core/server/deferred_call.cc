#include "util/experiment.h"
#include "core/server/deferred_call.h"

#include <algorithm>
#include <cstring>

#include "util/prefetch.h"

namespace crpc::detail {
namespace {

void destroy_uncached(DeferredCall& call) {
  BlockPool uncached_pool(0);
  call.destroy_call(uncached_pool);
}

}  // namespace

void ReplyMailbox::push_call(DeferredCall& call) {
  // Once `call` is pushed, the endpoint may free it and the mailbox. Only the thread that must wake the
  // endpoint takes a reference, so the reference count's cache line mostly stays with the endpoint.
  std::shared_ptr<ReplyMailbox> reference;
  void* head = head_.load();
  do {
    if (head == this) return destroy_uncached(call);
    if (head == nullptr) reference = call.mailbox_;
    call.next_ = static_cast<DeferredCall*>(head);
  } while (!head_.compare_exchange_weak(head, &call));
  if (head == nullptr) wake_endpoint_();
}

void ReplyMailbox::take_calls(std::vector<DeferredCall*>& calls) {
  for (auto* call = static_cast<DeferredCall*>(head_.exchange(nullptr)); call != nullptr; call = call->next_) {
    if (SWITCH(MAIL, 1) >= 2) {
      const char* bytes = reinterpret_cast<char*>(call);
      for (std::size_t offset = 0; offset < sizeof(*call) + 96; offset += 64) asm volatile("prefetchw %0" : : "m"(bytes[offset]));
      if (SWITCH(MAIL, 1) == 3) asm volatile("prefetchw %0" : : "m"(call->earlier_call_->next_));
    } else if (SWITCH(MAIL, 1)) { prefetch_object(*call); __builtin_prefetch(reinterpret_cast<char*>(call + 1) + 32); }
    calls.push_back(call);
  }
}

void ReplyMailbox::close_mailbox() {
  auto* call = static_cast<DeferredCall*>(head_.exchange(this));
  while (call != nullptr) destroy_uncached(*std::exchange(call, call->next_));
}

DeferredCall& DeferredCall::create_call(BlockPool& pool, const CallContext& source,
                                        std::shared_ptr<ReplyMailbox> mailbox) {
  const std::size_t trailing_bytes =
      std::max(kMinTrailingBytes, source.request_storage != nullptr ? 0 : source.request.size());
  auto* call = new (pool.allocate_block(sizeof(DeferredCall) + trailing_bytes)) DeferredCall;
  static thread_local DeferredCall* history[4];
  static thread_local unsigned count;
  call->earlier_call_ = std::exchange(history[count++ % 4], call);
  call->trailing_bytes_ = trailing_bytes;
  call->mailbox_ = std::move(mailbox);
  call->request = call->retain_bytes(source.request, source.request_storage, call->request_storage_);
  call->request_storage = call->request_storage_.empty() ? nullptr : &call->request_storage_;
  call->peer_address_ = *source.peer;
  call->peer = &call->peer_address_;
  call->deadline = source.deadline;
  call->method = source.method;
  return *call;
}

ByteView DeferredCall::retain_bytes(ByteView bytes, const Buffer* storage, Buffer& destination) {
  if (storage != nullptr || bytes.empty() || bytes.size() > trailing_bytes_) {
    destination = storage != nullptr ? *storage : Buffer::copy_from(bytes);
    return destination.get_view();
  }
  auto* trailing = reinterpret_cast<std::byte*>(this + 1);
  std::memmove(trailing, bytes.data(), bytes.size());  // A reply may be a part of the request.
  return {trailing, bytes.size()};
}

void DeferredCall::send_reply(const Reply& reply) {
  reply_ = {reply.status, reply.execution, retain_bytes(reply.payload, reply.storage, reply_storage_)};
  if (!reply_storage_.empty()) reply_.storage = &reply_storage_;
  mailbox_->push_call(*this);
}

void DeferredCall::drop_call() noexcept {
  is_dropped_ = true;
  mailbox_->push_call(*this);
}

}  // namespace crpc::detail
