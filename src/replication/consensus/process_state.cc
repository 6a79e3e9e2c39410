#include "replication/consensus/process_state.h"

#include <utility>

#include "replication/consensus/member_set.h"

namespace crpc::replication::detail::agreement {

ProcessState::ProcessState(const ConsensusOptions& consensus_options, ConsensusHost& consensus_host,
                           LogStorage* log_storage, RecoveredLog recovered)
    : options(consensus_options),
      host(consensus_host),
      storage(log_storage),
      self{options.address, options.member_id,
           make_directory_id(recovered.directory_id, recovered.instance_id)},
      shard(recovered.epoch > 0 ? recovered.shard : ShardIdentity{0, options.shard_index}),
      version{recovered.epoch, 0},
      state(recovered.checkpoint.index > 0 || recovered.checkpoint_bytes > 0 ? StateCondition::kLoading
                                                                             : StateCondition::kPresent),
      log(log_storage, std::move(recovered)) {}

std::uint32_t ProcessState::get_quorum_age_us(RunTime quorum_time) const {
  // An idle primary hears from its majority only once per tick.
  const auto age =
      std::chrono::duration_cast<std::chrono::microseconds>(now - quorum_time - get_tick_interval());
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(age.count(), 0, std::numeric_limits<std::uint32_t>::max()));
}

void ProcessState::raise_epoch(const RecordVersion& new_version, MemberId new_primary_id) {
  version = new_version;
  primary_id = new_primary_id;
  primary_address.reset();
  primary_heard_time = now;  // The new candidate gets a whole timeout.
  stalls.start_epoch(now);
  copy_order = {};
  if (storage != nullptr) epoch_operation = storage->save_epoch(shard, version.epoch);
}

void ProcessState::hear_primary(std::uint32_t quorum_age_us) {
  primary_heard_time = std::max<RunTime>(primary_heard_time, now - std::chrono::microseconds(quorum_age_us));
}

void ProcessState::accept_copy_order(const CopyOrder& order) {
  if (order.id > copy_order.id) copy_order = order;
}

void ProcessState::send_request(const Address& peer, Lane lane, MessageBody body) {
  Buffer buffer = encode_message(create_message(std::move(body)));
  if (peer == self.address) {
    local_messages.push_back({true, std::move(buffer)});
  } else {
    host.send_request(peer, lane, buffer);
  }
}

void ProcessState::send_copy_report(CopyCondition condition, std::uint64_t sent_bytes) {
  if (primary_address)
    send_request(*primary_address, Lane::kControl, CopyReport{copy_order.id, condition, sent_bytes});
}

void ProcessState::send_response(RequestToken token, MessageBody body) {
  Buffer buffer = encode_message(create_message(std::move(body)));
  if (token == kLocalToken) {
    local_messages.push_back({false, std::move(buffer)});
  } else {
    host.send_response(token, buffer);
  }
}

}  // namespace crpc::replication::detail::agreement
