#pragma once

#include <crpc/replication/sharded_session.h>

#include <string>
#include <vector>

#include "payments.pb.h"

namespace payments {

struct ImportOptions {
  /// The journal of each shard's last primary, by shard index.
  std::vector<std::string> journal_paths;
  /// The receipts of the last gateway. The first release had none.
  std::string receipt_directory{};
  /// Confirms that no journal is an old copy, which nothing in the files can prove.
  bool assumes_current = false;
  /// Also accepts a set that nothing proves to be complete.
  bool assumes_complete = false;
  /// Also accepts a set that provably lacks steps.
  bool accepts_loss = false;
};

/// Reads the journals of an earlier release, checks them against each other, and returns each of their steps
/// once. Changes nothing. Throws, with all findings, unless `options` accepts them.
std::vector<Step> merge_journals(const ImportOptions& options);

/// Makes `steps` the initial state of a new service, which may have any shard count. Repeating the call is
/// safe. Throws crpc::Error if a shard fails, or has another initial state.
void initialize_shards(const crpc::replication::ShardedSession& shards, const std::vector<Step>& steps);

}  // namespace payments
