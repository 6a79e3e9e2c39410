// What a shard does as a standby. Replicator is the primary's side.
#include <google/protobuf/util/message_differencer.h>

#include "shard.h"

namespace payments {

crpc::StreamHandler Shard::accept_journal(crpc::ServerCall& call) {
  const std::size_t primary_entry_count =
      std::stoull(std::string(call.get_metadata().find(kEntryCountKey).value()));
  const std::string writer_id(call.get_metadata().find(kProcessIdKey).value());
  const ReplicaState primary = options_.primary ? fetch_peer_state() : ReplicaState();
  const std::lock_guard lock(mutex_);
  const std::size_t entry_count = journal_.get_entries().size();
  if (!is_standby_) {
    call.fail("the standby was promoted, or started without --standby-of");
  } else if (primary.process_id() != writer_id) {
    // A former primary may still have this address in --replicate-to.
    call.fail("this process does not answer at the standby's --standby-of, " + options_.primary->to_string());
  } else if (primary.epoch() < min_epoch_) {
    call.fail("this process has epoch " + std::to_string(primary.epoch()) +
              ", but the standby knows of a promotion to epoch " + std::to_string(min_epoch_));
  } else if (entry_count > primary_entry_count) {
    call.fail("the standby's journal is longer than the primary's");
  } else if (is_in_start_delay_) {
    call.fail("the standby has just started, and is waiting for the call of a newer primary");
  }
  if (!call) return {};
  writer_id_ = writer_id;
  min_epoch_ = primary.epoch();
  // The stream starts with the last entry that is already here, to compare it.
  return {[=, this](crpc::StreamMessage& message) { receive_entry(message, writer_id, primary_entry_count); },
          std::max<std::size_t>(entry_count, 1) - 1};
}

void Shard::receive_entry(crpc::StreamMessage& message, const std::string& writer_id,
                          std::size_t primary_entry_count) {
  JournalEntry entry;
  if (!crpc::Codec<JournalEntry>::decode_message(message.get_bytes(), entry))
    return message.reject("the journal entry does not parse");
  const std::lock_guard lock(mutex_);
  // This keeps the old primary from confirming anything more.
  if (!is_standby_) return message.reject("the standby is a primary now");
  if (writer_id != writer_id_) return message.reject("the primary has restarted or was deposed");
  if (message.get_position() == journal_.get_entries().size()) {
    entry.set_is_replica(true);
    journal_.append_entry(entry);
    apply_entry(entry, journal_.get_entries().size());
  } else if (!google::protobuf::util::MessageDifferencer::Equivalent(
                 normalize_entry(entry), normalize_entry(journal_.get_entries().back()))) {
    return message.reject("the standby's journal differs from the primary's");
  }
  if (message.get_position() + 1 >= primary_entry_count) has_caught_up_ = true;
}

}  // namespace payments
