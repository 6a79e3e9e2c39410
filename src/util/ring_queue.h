#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "util/prefetch.h"

namespace crpc::detail {

/// A growing FIFO of trivially copyable elements. Unlike std::deque it does not allocate in steady state.
/// `kFirstCapacity` is a power of two.
template <class Element, std::uint32_t kFirstCapacity = 4>
class RingQueue {
 public:
  bool empty() const { return head_ == tail_; }
  std::size_t size() const { return tail_ - head_; }
  Element& operator[](std::size_t index) const { return get_element(head_ + index); }
  /// An element's position never changes, and is one more than that of the previous element.
  Element& get_element(std::uint64_t position) const { return elements_[position & mask_]; }
  /// Sets the position of the next element. Requires an empty queue.
  void set_position(std::uint64_t position) { head_ = tail_ = static_cast<std::uint32_t>(position); }
  Element& front() const { return (*this)[0]; }
  Element& back() const { return get_element(tail_ - 1); }
  /// Starts to load the oldest elements.
  void prefetch_front() const {
    for (std::size_t index = 0; index < std::min<std::size_t>(size(), 16); ++index)
      prefetch_for_write(&(*this)[index], 1);
  }
  void prefetch_back() const { if (elements_) prefetch_for_write(&get_element(tail_), sizeof(Element) + 63); }
  void pop_front() { ++head_; }
  void pop_back() { --tail_; }

  /// The next push_back then cannot throw.
  void reserve_element() {
    if (size() == mask_ + 1) grow_storage();
  }
  void push_back(const Element& element) { append_element() = element; }
  /// Returns a new last element with stale contents. Filling it in place avoids the store-forwarding stalls
  /// of a copy.
  Element& append_element() {
    reserve_element();
    return get_element(tail_++);
  }

 private:
  [[gnu::noinline]] void grow_storage() {
    const std::uint32_t capacity = std::max(kFirstCapacity, 2 * (mask_ + 1));
    auto elements = std::make_unique<Element[]>(capacity);
    for (std::uint32_t position = head_; position != tail_; ++position)
      elements[position & (capacity - 1)] = get_element(position);
    mask_ = capacity - 1;
    elements_ = std::move(elements);
  }

  std::unique_ptr<Element[]> elements_;
  /// The capacity less one.
  std::uint32_t mask_ = UINT32_MAX;
  std::uint32_t head_ = 0;
  std::uint32_t tail_ = 0;
};

}  // namespace crpc::detail
