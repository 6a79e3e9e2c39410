// What a shard does as a standby. Replicator is the primary's side.
#include <google/protobuf/util/message_differencer.h>

#include "shard.h"

namespace payments {
namespace {

/// Returns whether the two entries are copies of one.
bool is_same_entry(JournalEntry first, JournalEntry second) {
  for (JournalEntry* entry : {&first, &second}) {
    entry->clear_is_replica();
    if (entry->step() == JournalEntry::NO_STEP) entry->set_step(JournalEntry::PROMOTION);
  }
  return google::protobuf::util::MessageDifferencer::Equivalent(first, second);
}

}  // namespace

crpc::StreamHandler Shard::accept_journal(crpc::ServerCall& call) {
  const std::size_t primary_entry_count =
      std::stoull(std::string(call.get_metadata().find(kEntryCountKey).value()));
  const std::lock_guard lock(mutex_);
  const std::size_t entry_count = journal_.get_entries().size();
  if (!is_standby_) {
    call.fail("the standby was promoted, or started without --standby-of");
  } else if (entry_count > primary_entry_count) {
    call.fail("the standby's journal is longer than the primary's");
  }
  if (!call) return {};
  // The stream starts with the last entry that is already here, to compare it.
  return {[=, this](crpc::StreamMessage& message) { receive_entry(message, primary_entry_count); },
          std::max<std::size_t>(entry_count, 1) - 1};
}

void Shard::receive_entry(crpc::StreamMessage& message, std::size_t primary_entry_count) {
  JournalEntry entry;
  if (!crpc::Codec<JournalEntry>::decode_message(message.get_bytes(), entry))
    return message.reject("the journal entry does not parse");
  const std::lock_guard lock(mutex_);
  // This keeps the old primary from confirming anything more.
  if (!is_standby_) return message.reject("the standby is a primary now");
  if (message.get_position() == journal_.get_entries().size()) {
    entry.set_is_replica(true);
    journal_.append_entry(entry);
    apply_entry(entry, journal_.get_entries().size());
  } else if (!is_same_entry(entry, journal_.get_entries().back())) {
    return message.reject("the standby's journal differs from the primary's");
  }
  if (message.get_position() + 1 >= primary_entry_count) has_caught_up_ = true;
}

}  // namespace payments
