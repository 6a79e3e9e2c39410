#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "replication/consensus/process_state.h"

namespace crpc::replication::detail::agreement {

inline RecordVersion get_version(const ShardRecord& record) { return {record.epoch, record.revision}; }

inline LogPosition get_commit_position(const ShardRecord& record) {
  return {record.commit_epoch, record.commit_index};
}

/// Polls the shard's record, sends compare-and-swap requests, and notices a store that has lost data.
class RecordClient {
 public:
  explicit RecordClient(ProcessState& process) : process_(process) {}

  /// The newest record of this shard that any reply had, or null.
  const ShardRecord* get_record() const { return record_ ? &*record_ : nullptr; }
  /// As get_record, but null if a newer record is known to exist, or may have been lost in a restore.
  const ShardRecord* get_current_record() const;
  /// What the store held at the last reply, even if that is outdated or of another cluster. Null if nothing.
  const ShardRecord* get_stored_record() const { return stored_record_ ? &*stored_record_ : nullptr; }
  StoreId get_store_id() const { return store_id_; }
  bool is_record_restored() const { return record_ && record_->store_id == restored_store_id_; }
  bool is_store_outdated() const { return !outdated_reason_.empty(); }
  /// Returns the addresses that only an outdated store's record has. The operator's tool asks those.
  std::vector<Address> list_outdated_addresses() const;
  /// Why the store cannot be used, or an empty string.
  const std::string& get_error() const { return is_store_outdated() ? outdated_reason_ : request_error_; }
  /// get_error, or else why the store rejects writes. Only for reports: it must not prevent the next swap,
  /// whose success clears it.
  std::string describe_problem() const;

  /// Call it for as long as the swap should land; it limits the rate of repetitions. No reply proves a
  /// failure: the outcome is known once get_record() is newer than `expected`. A member also raises the
  /// commit position, unless this is a recovery.
  void request_swap(const ShardRecord& expected, const ShardRecord& replacement);
  /// The next poll reads the record.
  void request_read() { read_time_.reset(); }
  /// The same, if the last read is at least `min_age` old and every request has had a reply.
  void request_read_if_idle(Duration min_age) {
    if (requests_.empty() && read_time_ && process_.now - *read_time_ >= min_age) request_read();
  }
  /// Whether the store has answered without an error within `max_age`.
  bool has_answered_within(Duration max_age) const {
    return reply_time_ && process_.now - *reply_time_ < max_age;
  }
  bool has_answered_since(RunTime time) const { return reply_time_ && *reply_time_ >= time; }
  /// Returns true if get_record() has changed.
  bool handle_reply(StoreRequestId id, const StoreReply& reply);
  void poll();

 private:
  struct Request {
    StoreRequestId id = 0;
    /// A linearizable store returns nothing older.
    RecordVersion known_version;
  };
  struct Swap {
    ShardRecord requested;
    /// With the commit position of the first attempt, so that each repetition is the same swap.
    ShardRecord replacement;
    RunTime send_time{};
    int send_count = 0;
  };

  StoreRequestId register_request();
  bool is_own_shard(const ShardRecord& record) const;
  std::string explain_outdated_store(const RecordVersion& known_version) const;

  ProcessState& process_;
  std::optional<ShardRecord> record_;
  std::optional<ShardRecord> stored_record_;
  /// Of the reply that had `stored_record_`.
  StoreId store_id_ = 0;
  /// The `store_id` of a record that came from a store with another one.
  std::optional<StoreId> restored_store_id_;
  std::string request_error_;
  std::string outdated_reason_;
  /// StoreReply::write_error of the latest reply.
  std::string write_error_;
  /// The latest swaps since one has succeeded or the record has changed, and the last failure among them.
  std::deque<StoreRequestId> swap_ids_;
  std::string swap_error_;
  RunTime swap_error_time_{};
  /// The latest requests, none of which is older than an answered one.
  std::deque<Request> requests_;
  StoreRequestId last_request_id_ = 0;
  std::optional<RunTime> read_time_;
  std::optional<RunTime> reply_time_;
  /// The reads since the record was last current.
  int urgent_read_count_ = 0;
  std::optional<Swap> swap_;
};

}  // namespace crpc::replication::detail::agreement
