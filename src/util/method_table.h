#pragma once

#include <array>
#include <memory>

#include "crpc/types.h"

namespace crpc::detail {

/// A sparse array by method id. `Entry` converts to false until it is assigned.
template <class Entry>
class MethodTable {
 public:
  Entry* find_entry(MethodId method) const {
    Page* page = pages_[method >> 8].get();
    return page != nullptr && (*page)[method & 0xff] ? &(*page)[method & 0xff] : nullptr;
  }
  Entry& set_entry(MethodId method, Entry entry) {
    std::unique_ptr<Page>& page = pages_[method >> 8];
    if (!page) page = std::make_unique<Page>();
    return (*page)[method & 0xff] = std::move(entry);
  }

 private:
  using Page = std::array<Entry, 256>;

  std::array<std::unique_ptr<Page>, 256> pages_;
};

}  // namespace crpc::detail
