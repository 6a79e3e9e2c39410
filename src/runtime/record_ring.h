#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "util/assert.h"
#include "util/prefetch.h"

namespace crpc::detail {

/// A bounded FIFO of variable-size records, for many producers and one consumer. A producer reserves
/// space with one compare-and-swap, fills it and commits it. Positions count bytes and never wrap.
class RecordRing {
 public:
  /// Records start at a cache line.
  static constexpr std::size_t kCellBytes = 64;
  static constexpr std::size_t kMaxRecordBytes = 3072;

  static constexpr std::size_t kMaxBatchRecords = 16;

  struct Reservation {
    std::byte* record = nullptr;  ///< Null if the reservation failed.
    std::uint64_t position = 0;
    std::uint64_t reserved_bytes = 0;
  };

  /// `capacity_bytes` is a power of two above kMaxRecordBytes. A record that starts near the end extends
  /// into spare cells instead of wrapping.
  explicit RecordRing(std::size_t capacity_bytes)
      : capacity_bytes_(capacity_bytes),
        cells_((capacity_bytes + kMaxRecordBytes) / kCellBytes),
        cell_counts_(capacity_bytes / kCellBytes) {
    CRPC_ASSERT(std::has_single_bit(capacity_bytes) && capacity_bytes > kMaxRecordBytes);
  }

  std::size_t get_capacity_bytes() const { return capacity_bytes_; }

  /// `record_bytes` is 1 to kMaxRecordBytes. Fails if more than `max_backlog_bytes` precede the record.
  /// A successful reservation is sequentially consistent with get_write_position.
  Reservation reserve_record(std::size_t record_bytes, std::size_t max_backlog_bytes = SIZE_MAX) {
    CRPC_ASSERT(record_bytes > 0 && record_bytes <= kMaxRecordBytes);
    const std::uint64_t reserved_bytes = (record_bytes + kCellBytes - 1) & ~(kCellBytes - 1);
    max_backlog_bytes = std::min<std::size_t>(max_backlog_bytes, capacity_bytes_ - reserved_bytes);
    std::uint64_t position = write_position_.load(std::memory_order_relaxed);
    do {
      // kClosedFlag makes the position exceed every limit.
      if (position > cached_read_position_.load(std::memory_order_acquire) + max_backlog_bytes) {
        const std::uint64_t read_position = read_position_.load(std::memory_order_acquire);
        if (position > read_position + max_backlog_bytes) return {};
        cached_read_position_.store(read_position, std::memory_order_release);
      }
    } while (!write_position_.compare_exchange_weak(position, position + reserved_bytes));
    // The next reservation waits for this record's stores, so they must not miss the cache.
    for (std::uint64_t offset = 0; offset < reserved_bytes; offset += kCellBytes)
      prefetch_for_write(get_record(position + kPrefetchBytes + offset), 1);
    return {get_record(position), position, reserved_bytes};
  }

  /// False if reserve_record would fail now. It writes nothing that other threads read.
  bool has_room(std::size_t record_bytes, std::size_t max_backlog_bytes) const {
    return write_position_.load(std::memory_order_relaxed) <=
           read_position_.load(std::memory_order_relaxed) +
               std::min(max_backlog_bytes, capacity_bytes_ - record_bytes);
  }

  void commit_record(const Reservation& reservation) {
    cell_counts_[get_cell_index(reservation.position)].store(
        static_cast<std::uint8_t>(reservation.reserved_bytes / kCellBytes), std::memory_order_release);
  }

  /// Makes every later reservation fail.
  void close() { write_position_.fetch_or(kClosedFlag); }
  bool is_closed() const { return (write_position_.load() & kClosedFlag) != 0; }

  /// Returns the end of the last reservation, committed or not.
  std::uint64_t get_write_position() const { return write_position_.load() & ~kClosedFlag; }
  /// For the consumer only.
  std::uint64_t get_read_position() const { return read_position_.load(std::memory_order_relaxed); }

  /// Passes a span of up to kMaxBatchRecords records to `consume`, unless there is none. Stops at an
  /// uncommitted record, and returns the count.
  template <class Function>
  std::size_t consume_batch(Function consume) {
    std::array<std::byte*, kMaxBatchRecords> records;
    std::uint64_t position = get_read_position();
    std::size_t count = 0;
    for (; count < records.size(); ++count) {
      std::atomic<std::uint8_t>& entry = cell_counts_[get_cell_index(position)];
      const std::size_t cell_count = entry.load(std::memory_order_acquire);
      if (cell_count == 0) break;
      entry.store(0, std::memory_order_relaxed);
      records[count] = get_record(position);
      position += cell_count * kCellBytes;
    }
    if (count == 0) return 0;
    consume(std::span(records).first(count));
    read_position_.store(position, std::memory_order_release);
    return count;
  }

  /// Passes the records that start from `position` to before `end` to `visit`, without consuming them. Stops
  /// at an uncommitted record, and returns the next position. For the consumer only.
  template <class Function>
  std::uint64_t visit_records(std::uint64_t position, std::uint64_t end, Function visit) {
    CRPC_ASSERT(position >= get_read_position() && end <= get_write_position());
    while (position < end) {
      const std::size_t cell_count = cell_counts_[get_cell_index(position)].load(std::memory_order_acquire);
      if (cell_count == 0) break;
      visit(get_record(position));
      position += cell_count * kCellBytes;
    }
    return position;
  }

  /// Returns the committed and unconsumed record that starts at `position`, or null. For the consumer only.
  std::byte* find_record(std::uint64_t position) {
    std::byte* found_record = nullptr;
    if (position >= get_read_position() && position < get_write_position())
      visit_records(position, position + 1, [&](std::byte* record) { found_record = record; });
    return found_record;
  }

 private:
  static constexpr std::size_t kPrefetchBytes = 2048;
  static constexpr std::uint64_t kClosedFlag = std::uint64_t{1} << 63;

  struct alignas(kCellBytes) Cell {
    std::byte content[kCellBytes];
  };

  std::size_t get_cell_index(std::uint64_t position) const {
    return (position & (capacity_bytes_ - 1)) / kCellBytes;
  }
  std::byte* get_record(std::uint64_t position) {
    return reinterpret_cast<std::byte*>(&cells_[get_cell_index(position)]);
  }

  const std::size_t capacity_bytes_;
  std::vector<Cell> cells_;
  /// For each cell, the length of the committed record that starts there, or zero. Being apart from the
  /// cells, it gives the consumer a batch without a chain of cache misses, and spares it from writing to
  /// them.
  std::vector<std::atomic<std::uint8_t>> cell_counts_;
  alignas(2 * kCellBytes) std::atomic<std::uint64_t> write_position_{0};
  /// Lets producers read the consumer's cache line only about once per pass through the ring.
  std::atomic<std::uint64_t> cached_read_position_{0};
  alignas(2 * kCellBytes) std::atomic<std::uint64_t> read_position_{0};
};

}  // namespace crpc::detail
