#include "api/refusal_delivery.h"

#include <exception>

#include "util/assert.h"

namespace crpc::detail {
namespace {

constexpr unsigned kMaxNestingDepth = 16;

thread_local RefusalNesting nesting;

}  // namespace

void deliver_refusal(CallCallback callback, const Completion& completion) {
  if (nesting.queue != nullptr) {
    nesting.queue->emplace_back(std::move(callback), completion);
    return;
  }
  std::exception_ptr exception;
  const auto invoke_callback = [&exception](CallCallback& function, const Completion& argument) {
    try {
      function.invoke(argument);
    } catch (...) {
      exception = std::current_exception();
    }
  };
  if (++nesting.depth < kMaxNestingDepth) {
    invoke_callback(callback, completion);
  } else {
    std::deque<std::pair<CallCallback, Completion>> queue;
    nesting.queue = &queue;
    invoke_callback(callback, completion);
    for (; !queue.empty(); queue.pop_front()) invoke_callback(queue.front().first, queue.front().second);
    nesting.queue = nullptr;
  }
  CRPC_ASSERT(nesting.depth > 0 && nesting.queue == nullptr);
  --nesting.depth;
  if (exception) std::rethrow_exception(exception);
}

ImmediateRefusalScope::ImmediateRefusalScope() : previous_nesting_(std::exchange(nesting, {})) {}

ImmediateRefusalScope::~ImmediateRefusalScope() { nesting = previous_nesting_; }

}  // namespace crpc::detail
