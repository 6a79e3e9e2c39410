#pragma once

#include <deque>

#include "load_driver.h"

namespace bench {

/// Throws crpc::Error if `queue` is empty.
template <class Pending>
Pending pop_oldest(std::deque<Pending>& queue) {
  if (queue.empty()) throw crpc::Error("received a response while no call was outstanding");
  const Pending oldest = queue.front();
  queue.pop_front();
  return oldest;
}

/// The outstanding calls of a connection that answers in order.
struct PendingQueues {
  std::deque<PendingCall> calls;
  std::deque<PendingBulk> bulk_calls;

  void fail_all(LoadDriver& driver, std::uint32_t connection_index) {
    while (!calls.empty()) driver.fail_call(connection_index, pop_oldest(calls), "timeout");
    while (!bulk_calls.empty()) driver.finish_bulk(connection_index, pop_oldest(bulk_calls), "timeout");
  }
};

}  // namespace bench
