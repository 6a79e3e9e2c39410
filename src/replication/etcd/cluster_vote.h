#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <vector>

#include "crpc/types.h"

namespace crpc::replication::detail {

/// Decides which etcd cluster a list of addresses means: the one that most of them have answered for. An
/// address can belong to another, such as a member that has lost its data and started alone.
class ClusterVote {
 public:
  /// An answer outlasts an election or a short outage, but not a replacement by a cluster of fewer members.
  static constexpr std::chrono::seconds kAnswerLifetime{60};

  explicit ClusterVote(std::size_t server_count) : answers_(server_count) {}

  void record_answer(std::size_t server_index, std::uint64_t cluster_id, TimePoint now) {
    answers_[server_index] = {cluster_id, now + kAnswerLifetime};
  }

  /// True if the server has answered for one cluster, and at least as many servers for another.
  bool is_outvoted(std::size_t server_index, TimePoint now) const {
    const Answer& own = answers_[server_index];
    return now < own.expiry_time && std::ranges::any_of(answers_, [&](const Answer& other) {
             return other.cluster_id != own.cluster_id &&
                    count_votes(other.cluster_id, now) >= count_votes(own.cluster_id, now);
           });
  }

  /// True if no answer of the remaining servers can change the result.
  bool has_majority(TimePoint now) const {
    return std::ranges::any_of(answers_, [&](const Answer& answer) {
      return 2 * count_votes(answer.cluster_id, now) > answers_.size();
    });
  }

 private:
  struct Answer {
    std::uint64_t cluster_id = 0;
    TimePoint expiry_time = TimePoint::min();
  };

  std::size_t count_votes(std::uint64_t cluster_id, TimePoint now) const {
    return std::ranges::count_if(answers_, [&](const Answer& answer) {
      return answer.cluster_id == cluster_id && now < answer.expiry_time;
    });
  }

  std::vector<Answer> answers_;
};

}  // namespace crpc::replication::detail
