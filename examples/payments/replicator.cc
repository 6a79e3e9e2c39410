#include "replicator.h"

#include "log.h"

namespace payments {

using namespace std::chrono_literals;

Replicator::Replicator(const crpc::Session& standby, std::string process_id,
                       const std::vector<JournalEntry>& entries) {
  for (const JournalEntry& entry : entries) add_entry(entry);
  crpc::spawn_task(maintain_stream(standby, std::move(process_id)));
}

bool Replicator::is_connected() {
  const std::lock_guard lock(mutex_);
  return writer_ && writer_->is_open();
}

void Replicator::add_entry(const JournalEntry& entry) {
  const std::lock_guard lock(mutex_);
  messages_.push_back(crpc::Buffer::copy_from(crpc::as_bytes(entry.SerializeAsString())));
  if (!writer_ || writer_->try_write(messages_.back())) return;
  // The window is full or the stream is broken. A later entry must not take this one's position.
  crpc::spawn_task([](WriterPointer writer) -> crpc::Task<> {
    std::ignore = co_await writer->close();
  }(std::exchange(writer_, nullptr)));
}

void Replicator::wait_for_standby() {
  std::unique_lock lock(mutex_);
  const WriterPointer writer = writer_;
  const std::size_t entry_count = messages_.size();
  lock.unlock();
  if (!writer || crpc::sync_wait(writer->wait_for_message(entry_count - 1)) != crpc::Execution::kExecuted)
    throw crpc::Error("the standby has not confirmed the journal");
}

crpc::Task<> Replicator::maintain_stream(crpc::Session standby, std::string process_id) {
  std::string logged_error;
  for (bool is_running = true; is_running; is_running = co_await crpc::sleep_for(standby, 100ms)) {
    crpc::Metadata metadata;
    metadata.set(kProcessIdKey, process_id);
    std::unique_lock lock(mutex_);
    metadata.set(kEntryCountKey, std::to_string(messages_.size()));
    lock.unlock();
    // The name ends this process's previous stream, so none of its entries follows the start position.
    const crpc::StreamOptions options{.name = process_id, .timeout = 1s, .metadata = metadata};
    const auto writer =
        std::make_shared<crpc::StreamWriter>(co_await crpc::open_stream(standby, kJournalStream, options));
    if (writer->is_open()) co_await catch_up_standby(writer);

    const crpc::StreamProgress end = co_await writer->wait_for_end();
    if (end.status != crpc::Status::kClosed &&
        std::exchange(logged_error, end.error_message) != end.error_message)
      log_message("replication is interrupted: " + end.error_message);
  }
}

crpc::Task<> Replicator::catch_up_standby(WriterPointer writer) {
  for (crpc::StreamPosition position = writer->get_progress().write_position;; ++position) {
    std::unique_lock lock(mutex_);
    if (position == messages_.size()) {
      writer_ = writer;
      co_return;
    }
    const crpc::Buffer message = messages_.at(position);
    const bool is_last = position + 1 == messages_.size();
    lock.unlock();
    const bool is_written = (co_await writer->write(message)).has_value();
    if (!is_written) co_return;
    if (!is_last) continue;
    // The window can hold the whole journal, and each admitted call would block a worker until it is stored.
    const crpc::Execution execution = co_await writer->wait_for_message(position);
    if (execution != crpc::Execution::kExecuted) co_return;
  }
}

}  // namespace payments
