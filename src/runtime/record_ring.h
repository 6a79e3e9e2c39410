#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace crpc::detail {

/// A bounded FIFO of variable-size records, for many producers and one consumer. A producer reserves
/// space with one compare-and-swap, fills it and commits it. Positions count bytes and never wrap.
class RecordRing {
 public:
  /// Records have the alignment of std::uint64_t.
  static constexpr std::size_t kMaxRecordBytes = 3064;

  struct Reservation {
    std::byte* record = nullptr;  ///< Null if the ring is full or closed.
    std::uint64_t position = 0;
    std::uint64_t reserved_bytes = 0;
  };

  /// `capacity_bytes` is a power of two above kMaxRecordBytes. A record that starts near the end extends
  /// into spare cells instead of wrapping.
  explicit RecordRing(std::size_t capacity_bytes)
      : capacity_bytes_(capacity_bytes),
        cells_((capacity_bytes + kHeaderBytes + kMaxRecordBytes) / kCellBytes) {}

  std::size_t get_capacity_bytes() const { return capacity_bytes_; }

  /// `record_bytes` is at most kMaxRecordBytes.
  /// A successful reservation is sequentially consistent with get_write_position.
  Reservation reserve_record(std::size_t record_bytes) {
    const std::uint64_t reserved_bytes = (kHeaderBytes + record_bytes + kCellBytes - 1) & ~(kCellBytes - 1);
    std::uint64_t position = write_position_.load(std::memory_order_relaxed);
    do {
      // kClosedFlag makes the position exceed every limit.
      if (position + reserved_bytes > cached_write_limit_.load(std::memory_order_acquire)) {
        const std::uint64_t limit = read_position_.load(std::memory_order_acquire) + capacity_bytes_;
        if (position + reserved_bytes > limit) return {};
        cached_write_limit_.store(limit, std::memory_order_release);
      }
    } while (!write_position_.compare_exchange_weak(position, position + reserved_bytes));
    return {get_record(get_cell(position)), position, reserved_bytes};
  }

  void commit_record(const Reservation& reservation) {
    std::atomic_ref(get_cell(reservation.position)->committed_bytes)
        .store(reservation.reserved_bytes, std::memory_order_release);
  }

  /// Makes every later reservation fail.
  void close() { write_position_.fetch_or(kClosedFlag); }
  bool is_closed() const { return (write_position_.load() & kClosedFlag) != 0; }

  /// Returns the end of the last reservation, committed or not.
  std::uint64_t get_write_position() const { return write_position_.load() & ~kClosedFlag; }
  /// For the consumer only.
  std::uint64_t get_read_position() const { return read_position_.load(std::memory_order_relaxed); }

  /// Passes up to `max_count` records to `consume`, stops at an uncommitted one, and returns the count.
  template <class Function>
  std::size_t consume_records(std::size_t max_count, Function consume) {
    std::uint64_t position = get_read_position();
    const std::uint64_t end_position = get_write_position();
    std::uint64_t prefetch_position = position;
    std::size_t count = 0;
    for (; count < max_count && position != end_position; ++count) {
      // The cells are in a producer's cache, and each header gives the position of the next.
      for (; prefetch_position < std::min(end_position, position + kPrefetchBytes);
           prefetch_position += kCellBytes) {
        __builtin_prefetch(get_cell(prefetch_position), 1);
      }
      Cell* cell = get_cell(position);
      const std::uint64_t bytes = std::atomic_ref(cell->committed_bytes).load(std::memory_order_acquire);
      if (bytes == 0) break;
      consume(get_record(cell));
      // Any of these cells may start a record later, so none may look committed.
      for (std::size_t index = 0; index < bytes / kCellBytes; ++index) cell[index].committed_bytes = 0;
      position += bytes;
    }
    if (count != 0) read_position_.store(position, std::memory_order_release);
    return count;
  }

 private:
  static constexpr std::size_t kCellBytes = 64;
  static constexpr std::size_t kHeaderBytes = sizeof(std::uint64_t);
  static constexpr std::size_t kPrefetchBytes = 2048;
  static constexpr std::uint64_t kClosedFlag = std::uint64_t{1} << 63;

  /// One cache line. `committed_bytes` is a header only in the first cell of a record.
  struct alignas(kCellBytes) Cell {
    std::uint64_t committed_bytes;
    std::byte content[kCellBytes - kHeaderBytes];
  };

  Cell* get_cell(std::uint64_t position) { return &cells_[(position & (capacity_bytes_ - 1)) / kCellBytes]; }
  static std::byte* get_record(Cell* cell) { return reinterpret_cast<std::byte*>(cell) + kHeaderBytes; }

  const std::size_t capacity_bytes_;
  std::vector<Cell> cells_;
  alignas(2 * kCellBytes) std::atomic<std::uint64_t> write_position_{0};
  /// Lets producers read the consumer's cache line only about once per pass through the ring.
  std::atomic<std::uint64_t> cached_write_limit_{0};
  alignas(2 * kCellBytes) std::atomic<std::uint64_t> read_position_{0};
};

}  // namespace crpc::detail
