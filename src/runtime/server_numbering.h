#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "core/path/name_state.h"

namespace crpc::detail {

/// Numbers the pairs of server name and connection index of a Client from 0, in the order of their first use.
/// Beyond kMaxEntryCount pairs a hash is the number, which needs no memory and spreads that many evenly too.
/// It forgets a MutableServerName after the destruction of its last copy, because no later name equals it.
class ServerNumbering {
 public:
  std::size_t assign_number(const ServerName& server, std::uint32_t connection_index) {
    if (entries_.size() >= sweep_size_) erase_expired_entries();
    const Key key{server.to_string(), connection_index};
    if (entries_.size() == kMaxEntryCount && !entries_.contains(key))
      return std::hash<std::string>()(key.first) + connection_index;
    const auto [entry, is_new] = entries_.try_emplace(key, Entry{.number = next_number_});
    if (is_new) {
      ++next_number_;
      NameState* const state = NameState::find_state(server);
      if (state != nullptr && state->is_mutable()) entry->second.mutable_name = state->weak_from_this();
    }
    return entry->second.number;
  }

  std::size_t get_next_number() const { return next_number_; }
  std::size_t get_entry_count() const { return entries_.size(); }

 private:
  using Key = std::pair<std::string, std::uint32_t>;

  struct Entry {
    std::size_t number;
    std::optional<std::weak_ptr<NameState>> mutable_name{};
  };

  static constexpr std::size_t kMinSweepSize = 64;
  static constexpr std::size_t kMaxEntryCount = 1024;

  void erase_expired_entries() {
    std::erase_if(entries_, [](const auto& entry) {
      return entry.second.mutable_name && entry.second.mutable_name->expired();
    });
    sweep_size_ = std::max(kMinSweepSize, 2 * entries_.size());
  }

  std::map<Key, Entry> entries_;
  std::size_t next_number_ = 0;
  std::size_t sweep_size_ = kMinSweepSize;
};

}  // namespace crpc::detail
