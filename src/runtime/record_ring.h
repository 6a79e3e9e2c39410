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
///
/// A producer can be preempted before its commit, so the consumer can skip uncommitted records and return to
/// them later. A record that was committed before another was reserved is always consumed before it.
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

  /// `record_bytes` is 1 to kMaxRecordBytes. Fails if the record starts more than `max_backlog_bytes` after
  /// the read position. A successful reservation is sequentially consistent with get_write_position.
  Reservation reserve_record(std::size_t record_bytes, std::size_t max_backlog_bytes = SIZE_MAX) {
    CRPC_ASSERT(record_bytes > 0 && record_bytes <= kMaxRecordBytes);
    const std::uint64_t reserved_bytes = (record_bytes + kCellBytes - 1) & ~(kCellBytes - 1);
    const std::size_t max_used_bytes = capacity_bytes_ - reserved_bytes;
    max_backlog_bytes = std::min(max_backlog_bytes, max_used_bytes);
    std::uint64_t position = write_position_.load(std::memory_order_relaxed);
    do {
      // kClosedFlag makes the position exceed every limit.
      if (position > cached_free_position_.load(std::memory_order_acquire) + max_backlog_bytes) {
        const std::uint64_t free_position = free_position_.load(std::memory_order_acquire);
        if (position > std::min(free_position + max_used_bytes, get_read_position() + max_backlog_bytes))
          return {};
        cached_free_position_.store(free_position, std::memory_order_release);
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
           std::min(free_position_.load(std::memory_order_relaxed) + capacity_bytes_ - record_bytes,
                    get_read_position() + std::min(max_backlog_bytes, capacity_bytes_));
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
  /// Each record before this position was consumed or skipped.
  std::uint64_t get_read_position() const { return read_position_.load(std::memory_order_relaxed); }

  // The remaining members are for the consumer only.
  bool has_skipped_records() const { return !skipped_ranges_.empty(); }
  /// True if every record before `position` that is committed by now has been consumed.
  bool is_consumed_until(std::uint64_t position) const {
    for (const Range& range : skipped_ranges_) {
      for (std::uint64_t cell = range.begin; cell < std::min(range.end, position); cell += kCellBytes) {
        if (cell_counts_[get_cell_index(cell)].load(std::memory_order_acquire) != 0) return false;
      }
    }
    return position <= get_read_position();
  }

  /// Passes a span of up to kMaxBatchRecords records to `consume`, unless there is none, and returns the
  /// count. Skipped records that are now committed come first. It stops at any other uncommitted record,
  /// unless `skips_uncommitted`.
  template <class Function>
  std::size_t consume_batch(Function consume, bool skips_uncommitted = false) {
    Batch batch;
    std::uint64_t position = get_read_position();
    if (skips_uncommitted || has_skipped_records()) [[unlikely]] {
      position = take_around_uncommitted(batch, skips_uncommitted);
    } else {
      position = take_committed(batch, {position, UINT64_MAX});
      if (batch.count == 0) return 0;
    }
    if (batch.count != 0) consume(std::span(batch.records).first(batch.count));
    read_position_.store(position, std::memory_order_relaxed);
    free_position_.store(has_skipped_records() ? skipped_ranges_.front().begin : position,
                         std::memory_order_release);
    return batch.count;
  }

  /// Passes the records that start from `position` to before `end` to `visit`, without consuming them. Stops
  /// at an uncommitted record, and returns the next position.
  template <class Function>
  std::uint64_t visit_records(std::uint64_t position, std::uint64_t end, Function visit) {
    CRPC_ASSERT(position >= free_position_.load() && end <= get_write_position());
    while (position < end) {
      const std::size_t cell_count = cell_counts_[get_cell_index(position)].load(std::memory_order_acquire);
      if (cell_count == 0) break;
      visit(get_record(position));
      position += cell_count * kCellBytes;
    }
    return position;
  }

  /// Returns the committed and unconsumed record that starts at `position`, or null.
  std::byte* find_record(std::uint64_t position) {
    std::byte* found_record = nullptr;
    if (position >= free_position_.load(std::memory_order_relaxed) && position < get_write_position())
      visit_records(position, position + 1, [&](std::byte* record) { found_record = record; });
    return found_record;
  }

 private:
  static constexpr std::size_t kPrefetchBytes = 2048;
  static constexpr std::uint64_t kClosedFlag = std::uint64_t{1} << 63;

  struct alignas(kCellBytes) Cell {
    std::byte content[kCellBytes];
  };

  struct Range {
    std::uint64_t begin;
    std::uint64_t end;
  };

  struct Batch {
    bool is_full() const { return count == kMaxBatchRecords; }

    std::array<std::byte*, kMaxBatchRecords> records;
    std::size_t count = 0;
  };

  /// Fills `batch` from the start of `range` up to an uncommitted record, and returns the next position.
  std::uint64_t take_committed(Batch& batch, Range range) {
    std::size_t count = batch.count;
    for (; count < kMaxBatchRecords && range.begin < range.end; ++count) {
      std::atomic<std::uint8_t>& entry = cell_counts_[get_cell_index(range.begin)];
      const std::size_t cell_count = entry.load(std::memory_order_acquire);
      if (cell_count == 0) break;
      entry.store(0, std::memory_order_relaxed);
      batch.records[count] = get_record(range.begin);
      range.begin += cell_count * kCellBytes;
    }
    batch.count = count;
    return range.begin;
  }

  /// Fills `batch` from `range`, adds the uncommitted cells on the way to `skipped_ranges_`, and returns the
  /// next position. The length of an uncommitted record is unknown, but only a record's first cell has a
  /// count.
  std::uint64_t take_or_skip(Batch& batch, Range range) {
    for (;; range.begin += kCellBytes) {
      range.begin = take_committed(batch, range);
      if (batch.is_full() || range.begin == range.end) return range.begin;
      skip_range({range.begin, range.begin + kCellBytes});
    }
  }

  void skip_range(Range range) {
    if (has_skipped_records() && skipped_ranges_.back().end == range.begin) {
      skipped_ranges_.back().end = range.end;
    } else if (range.begin != range.end) {
      skipped_ranges_.push_back(range);
    }
  }

  /// Fills `batch` from the skipped ranges and then from the read position, and returns the new read
  /// position.
  [[gnu::noinline]] std::uint64_t take_around_uncommitted(Batch& batch, bool skips_uncommitted) {
    // Each record of the batch splits at most one range, so nothing throws once records are taken.
    spare_ranges_.reserve(skipped_ranges_.size() + kMaxBatchRecords + 2);
    spare_ranges_.swap(skipped_ranges_);
    // Reading the write position first makes every commit visible that precedes a reservation in this range.
    const Range unread_range{get_read_position(), get_write_position()};
    for (const Range& range : spare_ranges_) skip_range({take_or_skip(batch, range), range.end});
    spare_ranges_.clear();
    return skips_uncommitted ? take_or_skip(batch, unread_range) : take_committed(batch, unread_range);
  }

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
  std::atomic<std::uint64_t> cached_free_position_{0};
  alignas(2 * kCellBytes) std::atomic<std::uint64_t> read_position_{0};
  /// The start of the first skipped record, or else the read position. The cells before it can be reused.
  std::atomic<std::uint64_t> free_position_{0};
  /// The records before the read position that were not committed yet, in order.
  std::vector<Range> skipped_ranges_;
  std::vector<Range> spare_ranges_;
};

}  // namespace crpc::detail
