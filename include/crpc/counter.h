#pragma once

#include <atomic>
#include <cstdint>

namespace crpc {

/// A number that one thread writes and any thread reads.
class Counter {
 public:
  Counter() = default;
  Counter(const Counter& other) : value_(other.get_value()) {}
  Counter& operator=(const Counter& other) {
    set_value(other.get_value());
    return *this;
  }
  ~Counter() = default;

  std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }
  void set_value(std::uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  operator std::uint64_t() const { return get_value(); }  // NOLINT(google-explicit-constructor)
  void operator+=(std::uint64_t amount) { set_value(get_value() + amount); }
  void operator-=(std::uint64_t amount) { set_value(get_value() - amount); }
  void operator++() { *this += 1; }
  void operator--() { *this -= 1; }
  /// For a number that several threads write.
  void add_atomically(std::int64_t amount) {
    value_.fetch_add(static_cast<std::uint64_t>(amount), std::memory_order_relaxed);
  }

 private:
  std::atomic<std::uint64_t> value_{0};
};

}  // namespace crpc
