#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "util/prefetch.h"

namespace crpc::detail {

/// Owns up to 2^24 objects and issues their ids. An id is a random base plus a serial number and a table
/// index, so it is never reused, a lookup is one array access, and it equals a given id of another table
/// with probability 2^-64. `Object` takes its id as first constructor argument and has get_id().
template <class Object>
class IdTable {
 public:
  static constexpr unsigned kIndexBits = 24;

  explicit IdTable(std::uint64_t random_base) : base_(random_base) {}

  std::size_t size() const { return objects_.size() - free_indices_.size(); }
  bool has_unused_ids() const { return next_serial_ >> (64 - kIndexBits) == 0; }

  template <class... Arguments>
  Object& create_object(Arguments&&... arguments) {
    if (free_indices_.empty()) {
      free_indices_.push_back(static_cast<std::uint32_t>(objects_.size()));
      objects_.emplace_back();
    }
    const std::uint32_t index = free_indices_.back();
    free_indices_.pop_back();
    const std::uint64_t id = base_ + ((next_serial_++ << kIndexBits) | index);
    objects_[index] = std::make_unique<Object>(id, std::forward<Arguments>(arguments)...);
    return *objects_[index];
  }

  Object* find_object(std::uint64_t id) const {
    const std::uint32_t index = get_index(id);
    Object* object = index < objects_.size() ? objects_[index].get() : nullptr;
    return object != nullptr && object->get_id() == id ? object : nullptr;
  }

  /// Prepares find_object. `id` may have any value.
  [[gnu::always_inline]] void prefetch_entry(std::uint64_t id) const {
    const std::uint32_t index = get_index(id);
    if (index < objects_.size() && objects_[index]) prefetch_object(*objects_[index]);
  }

  void destroy_object(const Object& object) {
    const std::uint32_t index = get_index(object.get_id());
    objects_[index].reset();
    free_indices_.push_back(index);
  }

  /// `visitor` may create and destroy objects.
  template <class Visitor>
  void visit_objects(Visitor visitor) const {
    for (std::size_t index = objects_.size(); index-- > 0;) {
      if (objects_[index]) visitor(*objects_[index]);
    }
  }

 private:
  std::uint32_t get_index(std::uint64_t id) const { return (id - base_) & ((1U << kIndexBits) - 1); }

  std::uint64_t base_;
  std::uint64_t next_serial_ = 0;
  std::vector<std::unique_ptr<Object>> objects_;
  std::vector<std::uint32_t> free_indices_;
};

}  // namespace crpc::detail
