// The linker's --wrap option routes the forms of operator new through these symbols.

#include "unit/core/allocation_hooks.h"

#include <new>

namespace crpc::test {
namespace {

/// Returns false if the allocation is to fail.
bool record_allocation(std::size_t size) {
  last_allocation_bytes = size;
  return ++allocation_count != failing_allocation_number && size <= max_allocation_bytes;
}

}  // namespace

void* allocate_object(std::size_t size) asm("__real__Znwm");
void* wrap_object_allocation(std::size_t size) asm("__wrap__Znwm");
[[gnu::used]] void* wrap_object_allocation(std::size_t size) {
  if (!record_allocation(size)) throw std::bad_alloc();
  return allocate_object(size);
}

void* allocate_array(std::size_t size) asm("__real__Znam");
void* wrap_array_allocation(std::size_t size) asm("__wrap__Znam");
[[gnu::used]] void* wrap_array_allocation(std::size_t size) {
  if (!record_allocation(size)) throw std::bad_alloc();
  return allocate_array(size);
}

void* allocate_nothrow(std::size_t size, const std::nothrow_t& tag) asm("__real__ZnwmRKSt9nothrow_t");
void* wrap_nothrow_allocation(std::size_t size, const std::nothrow_t& tag) asm("__wrap__ZnwmRKSt9nothrow_t");
[[gnu::used]] void* wrap_nothrow_allocation(std::size_t size, const std::nothrow_t& tag) {
  return record_allocation(size) ? allocate_nothrow(size, tag) : nullptr;
}

}  // namespace crpc::test
