#pragma once

#include <string>
#include <vector>

#include "journal.pb.h"

namespace payments {

/// Reads a journal of an earlier release: lines with a CRC-32 and an entry. Ignores a torn last line, which
/// was never confirmed. Throws on any other damage, and if a shard still uses the file.
std::vector<JournalEntry> read_journal(const std::string& path);

/// Returns whether `entry` has `checksum`, in any of the forms that a primary's or a standby's copy can have.
bool has_checksum(JournalEntry entry, std::uint32_t checksum);

}  // namespace payments
