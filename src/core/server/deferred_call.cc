#include "core/server/deferred_call.h"

#include <algorithm>
#include <cstring>

#include "util/prefetch.h"

namespace crpc::detail {

void ReplyMailbox::push_call(DeferredCall& call) {
  DeferredCall* head = head_.load(std::memory_order_relaxed);
  do {
    call.next_ = head;
  } while (!head_.compare_exchange_weak(head, &call));
  if (is_closed_.load()) {
    free_calls();
  } else if (head == nullptr) {
    wake_endpoint_();
  }
}

void ReplyMailbox::take_calls(std::vector<DeferredCall*>& calls) {
  for (DeferredCall* call = head_.exchange(nullptr); call != nullptr; call = call->next_) {
    // Another thread has read or written these lines, and the endpoint will reuse them.
    prefetch_for_write(call, sizeof(DeferredCall) + 2 * kCacheLineBytes);
    prefetch_for_write(call->earlier_link_, 1);
    calls.push_back(call);
  }
}

void ReplyMailbox::close_mailbox() {
  is_closed_.store(true);
  free_calls();
}

void ReplyMailbox::free_calls() {
  BlockPool uncached_pool(0);
  DeferredCall* call = head_.exchange(nullptr);
  while (call != nullptr) std::exchange(call, call->next_)->destroy_call(uncached_pool);
}

DeferredCall& DeferredCall::create_call(BlockPool& pool, const CallContext& source,
                                        std::shared_ptr<ReplyMailbox> mailbox) {
  const std::size_t trailing_bytes =
      std::max(kMinTrailingBytes, source.request_storage != nullptr ? 0 : source.request.size());
  auto* call = new (pool.allocate_block(sizeof(DeferredCall) + trailing_bytes)) DeferredCall;
  call->trailing_bytes_ = trailing_bytes;
  call->earlier_link_ = mailbox->record_link(&call->next_);
  call->mailbox_ = std::move(mailbox);
  call->request = call->retain_bytes(source.request, source.request_storage, call->request_storage_);
  call->request_storage = call->request_storage_.empty() ? nullptr : &call->request_storage_;
  call->peer_address_ = *source.peer;
  call->peer = &call->peer_address_;
  call->deadline = source.deadline;
  call->method = source.method;
  call->identity = source.identity;
  if (!source.metadata.empty()) {
    call->metadata_storage_ = Buffer::copy_from(source.metadata);
    call->metadata = call->metadata_storage_.get_view();
  }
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
  reply_.error_code = reply.error_code;
  if (!reply_storage_.empty()) reply_.storage = &reply_storage_;
  return_to_endpoint();
}

void DeferredCall::drop_call() noexcept {
  is_dropped_ = true;
  return_to_endpoint();
}

void DeferredCall::return_to_endpoint() {
  // The endpoint may free this object, and be destroyed, before push_call returns.
  const std::shared_ptr<ReplyMailbox> mailbox = std::move(mailbox_);
  mailbox->push_call(*this);
}

}  // namespace crpc::detail
