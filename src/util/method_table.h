#pragma once

#include <memory>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// A hash table by method id, with linear probing. An entry keeps its address, and is never removed.
template <class Entry>
class MethodTable {
 public:
  std::size_t size() const { return entry_count_; }
  Entry* find_entry(MethodId method) const { return slots_ ? find_slot(method).entry.get() : nullptr; }
  /// Requires that the table has no entry for `method`.
  Entry& add_entry(MethodId method, Entry entry) {
    // At a load of a quarter, most lookups need one probe.
    if (4 * (entry_count_ + 1) > index_mask_ + 1) grow_table();
    Slot& slot = find_slot(method);
    slot = {method, std::make_unique<Entry>(std::move(entry))};
    ++entry_count_;
    return *slot.entry;
  }

 private:
  struct Slot {
    MethodId method = 0;
    std::unique_ptr<Entry> entry;
  };

  /// Returns the slot of `method`, or the free one where it belongs. The product spreads small numbers.
  Slot& find_slot(MethodId method) const {
    for (std::size_t index = (method * 0x9e3779b97f4a7c15) >> 40;; ++index) {
      Slot& slot = slots_[index & index_mask_];
      if (slot.method == method || !slot.entry) return slot;
    }
  }
  void grow_table() {
    const std::uint32_t old_count = slots_ ? index_mask_ + 1 : 0;
    const std::uint32_t new_count = slots_ ? 2 * old_count : 4;
    const std::unique_ptr<Slot[]> old_slots = std::exchange(slots_, std::make_unique<Slot[]>(new_count));
    index_mask_ = new_count - 1;
    for (std::size_t index = 0; index < old_count; ++index) {
      if (old_slots[index].entry) find_slot(old_slots[index].method) = std::move(old_slots[index]);
    }
  }

  std::unique_ptr<Slot[]> slots_;
  std::uint32_t index_mask_ = 0;
  std::uint32_t entry_count_ = 0;
};

}  // namespace crpc::detail
