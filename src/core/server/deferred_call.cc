#include "core/server/deferred_call.h"

#include <algorithm>
#include <cstring>

#include "util/prefetch.h"

namespace crpc::detail {
namespace {

constexpr std::size_t kMaxSpareReferences = 4096;

/// This may destroy the mailbox.
void free_orphaned_call(DeferredCall& call) {
  BlockPool uncached_pool(0);
  call.destroy_call(uncached_pool);
}

}  // namespace

void ReplyMailbox::push_call(DeferredCall& call) {
  if (polled_mailbox == this) {
    call.next_ = std::exchange(local_head_, &call);
    return;
  }
  // Once the call is in the list, the endpoint may free it and release this mailbox.
  std::shared_ptr<ReplyMailbox> reference;
  void* head = shared_head_.load();
  do {
    if (head == this) return free_orphaned_call(call);
    if (head == nullptr) reference = call.mailbox_;
    call.next_ = static_cast<DeferredCall*>(head);
  } while (!shared_head_.compare_exchange_weak(head, &call));
  if (head == nullptr) wake_endpoint_();
}

// The lists have the latest answer first. Sorting their runs of consecutive calls reads no call again.
void ReplyMailbox::take_calls(std::vector<DeferredCall*>& calls) {
  const auto add_call = [this](DeferredCall* call) {
    if (runs_.empty() || runs_.back().key != std::pair(call->connection_id, call->sequence + 1))
      runs_.push_back({{}, unsorted_calls_.size()});
    unsorted_calls_.push_back(call);
    runs_.back().key = {call->connection_id, call->sequence};
    runs_.back().end_index = unsorted_calls_.size();
    if (spare_references_.size() < kMaxSpareReferences)
      spare_references_.push_back(std::move(call->mailbox_));
  };
  for (DeferredCall* call = std::exchange(local_head_, nullptr); call != nullptr; call = call->next_) {
    prefetch_for_read(call->earlier_link_, 1);
    add_call(call);
  }
  for (auto* call = static_cast<DeferredCall*>(shared_head_.exchange(nullptr)); call != nullptr;
       call = call->next_) {
    // Another thread has read or written these lines, and the endpoint will reuse them.
    prefetch_for_write(call, sizeof(DeferredCall) + 2 * kCacheLineBytes);
    prefetch_for_write(call->earlier_link_, 1);
    add_call(call);
  }
  std::ranges::sort(runs_, {}, &Run::key);
  for (const Run& run : runs_) {
    for (std::size_t index = run.end_index; index > run.begin_index;)
      calls.push_back(unsorted_calls_[--index]);
  }
  runs_.clear();
  unsorted_calls_.clear();
}

void ReplyMailbox::close_mailbox() {
  spare_references_.clear();
  for (DeferredCall* call :
       {std::exchange(local_head_, nullptr), static_cast<DeferredCall*>(shared_head_.exchange(this))}) {
    while (call != nullptr) free_orphaned_call(*std::exchange(call, call->next_));
  }
}

DeferredCall& ReplyMailbox::create_call(BlockPool& pool, const CallContext& source) {
  const std::size_t trailing_bytes = std::max(DeferredCall::kMinTrailingBytes,
                                              source.request_storage != nullptr ? 0 : source.request.size());
  auto* call = new (pool.allocate_block(sizeof(DeferredCall) + trailing_bytes)) DeferredCall;
  pool.prefetch_next_block(sizeof(DeferredCall) + trailing_bytes, sizeof(DeferredCall) + kCacheLineBytes);
  call->trailing_bytes_ = trailing_bytes;
  call->earlier_link_ = std::exchange(recent_links_[link_count_++ % recent_links_.size()], &call->next_);
  if (spare_references_.empty()) {
    call->mailbox_ = shared_from_this();
  } else {
    call->mailbox_.swap(spare_references_.back());
    spare_references_.pop_back();
  }
  call->request = call->retain_bytes(source.request, source.request_storage, call->request_storage_);
  call->request_storage = call->request_storage_.empty() ? nullptr : &call->request_storage_;
  call->peer_address_ = *source.peer;
  call->peer = &call->peer_address_;
  call->deadline = source.deadline;
  call->method = source.method;
  call->identity = source.identity;
  call->key_id = source.key_id;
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
  reply_ = {reply.status, reply.execution};
  try {
    reply_.payload = retain_bytes(reply.payload, reply.storage, reply_storage_);
  } catch (const std::bad_alloc&) {
    reply_.payload =
        as_bytes("the server discarded the handler's answer: it could not allocate memory for a copy");
    if (reply.status == Status::kOk) reply_.status = Status::kResponseTooLarge;
  }
  reply_.error_code = reply.error_code;
  reply_.is_retry_exhausted = reply.is_retry_exhausted;
  if (!reply_storage_.empty()) reply_.storage = &reply_storage_;
  memory.account->add_charge(get_pending_charge());
  mailbox_->push_call(*this);
}

void DeferredCall::drop_call() noexcept {
  is_dropped_ = true;
  mailbox_->push_call(*this);
}

}  // namespace crpc::detail
