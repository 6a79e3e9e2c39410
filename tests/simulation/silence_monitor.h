#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "crpc/types.h"

namespace crpc::simulation {

/// What the datagrams prove of a server's silence towards its clients. All times are on the client's clock.
class SilenceMonitor {
 public:
  /// One handshake or connection.
  struct Conversation {
    /// The client sends a datagram, which is a probe if an earlier one is unanswered.
    void record_request(TimePoint now, Duration failure_timeout) {
      first_request_time = std::min(first_request_time, now);
      if (now - first_request_time >= failure_timeout) silence_end_time = TimePoint::max();
    }
    void record_answer(TimePoint now) {
      if (is_abandoned) return;
      first_request_time = TimePoint::max();
      if (silence_end_time == TimePoint::max()) silence_end_time = now;
    }

    /// Since the latest answer.
    TimePoint first_request_time = TimePoint::max();
    /// Of the latest silence that lasted for failure_timeout despite probes, or TimePoint::max() during one.
    std::optional<TimePoint> silence_end_time;
    /// The client has given it up, and no longer has the keys to read an answer.
    bool is_abandoned = false;
  };

  /// The index and generation of the client's machine, and the index of the server's.
  using PairId = std::tuple<std::size_t, std::uint32_t, std::size_t>;

  /// `connection_id` is that of the client.
  Conversation& get_conversation(const PairId& pair_id, std::uint64_t connection_id) {
    return conversations_[pair_id][connection_id];
  }
  /// A new connection replaces those that have been silent for `give_up_timeout`.
  void record_connection(const PairId& pair_id, std::uint64_t connection_id, TimePoint now,
                         Duration give_up_timeout) {
    auto& conversations = conversations_[pair_id];
    if (conversations.contains(connection_id)) return;
    for (auto& [id, conversation] : conversations)
      conversation.is_abandoned |= conversation.first_request_time <= now - give_up_timeout;
  }
  /// True if the server has been down for the client at some time from `start_time` on.
  bool has_silence_since(const PairId& pair_id, TimePoint start_time) const {
    const auto entry = conversations_.find(pair_id);
    return entry != conversations_.end() && std::ranges::any_of(entry->second, [&](const auto& element) {
             return element.second.silence_end_time >= start_time;
           });
  }

 private:
  std::map<PairId, std::map<std::uint64_t, Conversation>> conversations_;
};

}  // namespace crpc::simulation
