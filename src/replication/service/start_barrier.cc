#include "replication/service/start_barrier.h"

#include <algorithm>
#include <utility>

namespace crpc::replication::detail {

StartBarrier::StartBarrier(Context context, const std::vector<ShardRecord>& records,
                           const ShardRecord& own_record, const Address& address)
    : context_(std::move(context)),
      shard_index_(own_record.shard_index),
      shard_count_(own_record.shard_count),
      address_(address),
      // A service reads at most 400 single records per second, and about 6,000 in the replicas' listings.
      read_interval_(std::max<std::uint32_t>(shard_count_, 20) * std::chrono::microseconds(2500)),
      listing_period_(std::max<std::uint32_t>(shard_count_ / 5, 20)) {
  set_records(records);
}

void StartBarrier::start_reading() {
  if (context_.report_shards(awaited_shards_) && !awaited_shards_.empty())
    context_.schedule_task(read_interval_, [this] { read_store(); });
}

void StartBarrier::set_records(const std::vector<ShardRecord>& records) {
  awaited_shards_ = list_awaited_shards(records);
  std::erase(awaited_shards_, shard_index_);
  const auto own_record = std::ranges::find(records, shard_index_, &ShardRecord::shard_index);
  is_creator_ = own_record != records.end() && own_record->addresses.front() == address_;
}

void StartBarrier::read_store() {
  const bool is_listing =
      (is_creator_ && shard_index_ == 0) || (++interval_count_ + shard_index_) % listing_period_ == 0;
  if (!is_listing && !is_creator_) return start_reading();
  const auto callback = [this, is_listing, post_task = context_.post_task](StoreReply reply) {
    post_task([this, is_listing, reply = std::move(reply)] { handle_reply(reply, is_listing); });
  };
  is_listing ? context_.store.list_records(context_.service, callback)
             : context_.store.read_record(context_.service, 0, callback);
}

void StartBarrier::handle_reply(const StoreReply& reply, bool is_listing) {
  // The records of a service with another shard count prove nothing about this one.
  if (reply.error.empty() && !reply.records.empty() && reply.records.front().shard_count == shard_count_) {
    if (is_listing) {
      set_records(reply.records);
    } else if (reply.records.front().epoch > 0) {
      awaited_shards_.clear();
    }
  }
  start_reading();
}

}  // namespace crpc::replication::detail
