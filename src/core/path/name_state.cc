#include "core/path/name_state.h"

#include <algorithm>
#include <set>

namespace crpc::detail {

std::shared_ptr<NameState> NameState::make_list(std::string text,
                                                std::vector<std::shared_ptr<NameState>> entries) {
  auto list = std::make_shared<NameState>(std::move(text), std::vector<Address>(), nullptr);
  for (const auto& entry : entries) entry->list_ = list;
  list->entries_ = std::move(entries);
  const Lock lock(mutex);
  list->join_entries();
  return list;
}

void NameState::join_entries() {
  std::vector<Address> addresses;
  std::set<Address> seen_addresses;
  for (const auto& entry : entries_) {
    for (const Address& address : entry->addresses_) {
      if (seen_addresses.insert(address).second) addresses.push_back(address);
    }
  }
  addresses_ = std::move(addresses);
  notify_listeners();
}

std::vector<Address> NameState::get_addresses() const {
  const Lock lock(mutex);
  return addresses_;
}

void NameState::set_addresses(std::vector<Address> addresses) {
  const Lock lock(mutex);
  addresses_ = std::move(addresses);
  notify_listeners();
  // This comes last, so that a call which starts after the new count cannot go to the old addresses.
  change_number_ = ++change_count;
}

bool NameState::has_changed_since(std::uint64_t earlier_count) const {
  const Lock lock(mutex);
  return change_number_ > earlier_count;
}

void NameState::add_listener(const std::shared_ptr<const Listener>& listener) {
  const Lock lock(mutex);
  if (listeners_.size() == listeners_.capacity())
    std::erase_if(listeners_, [](const auto& entry) { return entry.expired(); });
  listeners_.push_back(listener);
}

void NameState::start_refresh(Duration min_interval) {
  std::vector<std::pair<NameState*, std::uint64_t>> lookups;
  {
    const Lock lock(mutex);
    const bool allows_overlap = count_entry_lookups() < kMaxOverlappingListLookups;
    const auto add_lookup_if_due = [&](NameState& name) {
      if (!name.resolver_) return;
      const TimePoint now = name.resolver_->get_time();
      if (now < name.lookup_time_ + min_interval || !name.can_start_lookup(allows_overlap)) return;
      lookups.emplace_back(&name, name.started_number_ + 1);
      ++name.started_number_;
      ++name.running_count_;
      name.lookup_time_ = now;
    };
    add_lookup_if_due(*this);
    for (const auto& entry : entries_) add_lookup_if_due(*entry);
  }
  for (const auto& [name, lookup_number] : lookups) {
    name->resolver_->start_lookup(name->text_, [self = name->shared_from_this(),
                                                number = lookup_number](std::vector<Address> addresses) {
      self->finish_lookup(number, std::move(addresses));
    });
  }
}

std::uint32_t NameState::count_entry_lookups() const {
  std::uint32_t lookup_count = 0;
  for (const auto& entry : entries_) lookup_count += entry->running_count_;
  return lookup_count;
}

bool NameState::can_start_lookup(bool allows_overlap) {
  if (lookup_process_.is_inherited()) {
    lookup_process_ = ForkDetector();
    running_count_ = 0;
  }
  if (running_count_ == 0) return true;
  return allows_overlap && running_count_ < kMaxRunningLookups &&
         (ended_number_ == started_number_ || resolver_->get_time() >= lookup_time_ + kSlowLookupDuration);
}

void NameState::finish_lookup(std::uint64_t lookup_number, std::vector<Address> addresses) {
  const std::shared_ptr<NameState> list = list_.lock();
  const Lock lock(mutex);
  --running_count_;
  bool has_changed = false;
  if (!addresses.empty() && lookup_number > succeeded_number_) {
    has_changed = addresses != addresses_;
    succeeded_number_ = lookup_number;
    addresses_ = std::move(addresses);
  }
  ended_number_ = std::max(ended_number_, lookup_number);
  if (lookup_number == started_number_) lookup_time_ = resolver_->get_time();
  if (!list) return notify_listeners();
  if (has_changed) return list->join_entries();
  if (list->count_entry_lookups() == 0) list->notify_listeners();
}

void NameState::notify_listeners() {
  if (addresses_.empty()) return;
  ++version_;
  for (const auto& entry : listeners_) {
    if (const auto listener = entry.lock()) (*listener)();
  }
}

}  // namespace crpc::detail
