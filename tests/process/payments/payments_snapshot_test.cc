#include "payments/shard.h"
#include "unit/replication/storage/storage_fixture.h"

namespace payments {
namespace {

class MemorySnapshot final : public crpc::replication::SnapshotWriter,
                             public crpc::replication::SnapshotReader {
 public:
  void write_bytes(crpc::ByteView input) override { bytes += crpc::as_text(input); }
  void read_bytes(std::span<std::byte> output) override {
    if (output.size() > bytes.size()) throw crpc::Error("the snapshot has ended");
    std::ranges::copy(crpc::as_bytes(bytes).first(output.size()), output.begin());
    bytes.erase(0, output.size());
  }

  std::string bytes;
};

// A checkpoint holds this format, so every later release must read it. The file has a decline of 5,000, a
// credit of 40, a settled debit of 250 and a pending debit of 80.
TEST(PaymentsSnapshot, StoredSnapshotIsReadAndWrittenAgain) {
  const std::string stored_bytes = crpc::test::read_whole_file(PAYMENTS_JOURNALS "../snapshot_v1");
  MemorySnapshot snapshot;
  snapshot.bytes = stored_bytes;
  ShardState state;
  state.read_snapshot(snapshot);
  EXPECT_EQ(snapshot.bytes, "");
  EXPECT_EQ(state.get_total({}).amount(), 40 - 250 - 80);
  const TransferList pending = state.list_pending_transfers({});
  ASSERT_EQ(pending.transfers_size(), 1);
  EXPECT_EQ(pending.transfers(0).transfer_id(), 8U);
  state.write_snapshot(snapshot);
  EXPECT_EQ(snapshot.bytes, stored_bytes);
}

}  // namespace
}  // namespace payments
