#pragma once

#include <crpc/crpc.h>

#include <mutex>

#include "payments.pb.h"

namespace payments {

/// Change this with each change of JournalEntry: a standby of another version would store entries without the
/// fields that it does not know.
inline constexpr crpc::MethodId kJournalStream = 2;
/// The metadata that tells the standby how long the primary's journal is, and which process writes.
inline constexpr std::string_view kEntryCountKey = "entry-count";
inline constexpr std::string_view kProcessIdKey = "process-id";

/// Streams a primary's journal to its standby. Thread-safe. Must outlive the client of `standby`.
class Replicator {
 public:
  Replicator(const crpc::Session& standby, std::string process_id, const std::vector<JournalEntry>& entries);

  /// False while the standby is unreachable, has not confirmed the old entries, or rejects this journal.
  bool is_connected();
  void add_entry(const JournalEntry& entry);
  /// Blocks until the standby has every added entry on its disk. Throws crpc::Error if the stream breaks.
  void wait_for_standby();

 private:
  using WriterPointer = std::shared_ptr<const crpc::StreamWriter>;

  /// Reopens the stream whenever it breaks, until the client is destroyed.
  crpc::Task<> maintain_stream(crpc::Session standby, std::string process_id);
  /// Writes the entries that the standby lacks, and then leaves the later ones to add_entry.
  crpc::Task<> catch_up_standby(WriterPointer writer);

  std::mutex mutex_;
  std::vector<crpc::Buffer> messages_;
  /// The latest stream that has caught up, or null.
  WriterPointer writer_;
};

}  // namespace payments
