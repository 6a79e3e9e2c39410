#pragma once

#include <algorithm>
#include <vector>

#include "crpc/types.h"

namespace crpc::detail {

/// The only estimate of a large response's size: a session expects the latest response of a method again.
/// A call that expects one states the size to the server, in a PUSH.
class ResponseEstimates {
 public:
  bool empty() const { return entries_.empty(); }
  /// Returns zero if the response is expected to fit a datagram.
  std::size_t get_bytes(MethodId method) const {
    const auto entry = std::ranges::find(entries_, method, &Entry::method);
    return entry != entries_.end() ? entry->response_bytes : 0;
  }
  /// `response_bytes` is zero if the response fit a datagram.
  void record_response(MethodId method, std::size_t response_bytes) {
    std::erase_if(entries_, [method](const Entry& entry) { return entry.method == method; });
    if (response_bytes > 0) entries_.push_back({method, response_bytes});
  }

 private:
  struct Entry {
    MethodId method;
    std::size_t response_bytes;
  };

  std::vector<Entry> entries_;
};

}  // namespace crpc::detail
