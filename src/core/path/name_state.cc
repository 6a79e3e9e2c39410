#include "core/path/name_state.h"

#include <algorithm>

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
  for (const auto& entry : entries_) {
    for (const Address& address : entry->addresses_) {
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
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
  for (const auto& entry : entries_) entry->start_refresh(min_interval);
  if (!resolver_) return;
  Lock lock(mutex);
  if (resolver_->get_time() < lookup_time_ + min_interval || !can_start_lookup()) return;
  const Resolver::Callback callback = [self = shared_from_this(),
                                       number = started_number_ + 1](std::vector<Address> addresses) {
    self->finish_lookup(number, std::move(addresses));
  };
  ++started_number_;
  ++running_count_;
  lookup_time_ = resolver_->get_time();
  lock.unlock();
  resolver_->start_lookup(text_, callback);
}

bool NameState::can_start_lookup() {
  if (lookup_process_.is_inherited()) {
    lookup_process_ = ForkDetector();
    running_count_ = 0;
  }
  if (running_count_ == 0) return true;
  return running_count_ < kMaxRunningLookups &&
         (ended_number_ == started_number_ || resolver_->get_time() >= lookup_time_ + kSlowLookupDuration);
}

void NameState::finish_lookup(std::uint64_t lookup_number, std::vector<Address> addresses) {
  const std::shared_ptr<NameState> list = list_.lock();
  const Lock lock(mutex);
  --running_count_;
  if (!addresses.empty() && lookup_number > succeeded_number_) {
    succeeded_number_ = lookup_number;
    addresses_ = std::move(addresses);
  }
  ended_number_ = std::max(ended_number_, lookup_number);
  if (lookup_number == started_number_) lookup_time_ = resolver_->get_time();
  list ? list->join_entries() : notify_listeners();
}

void NameState::notify_listeners() {
  if (addresses_.empty()) return;
  ++version_;
  for (const auto& entry : listeners_) {
    if (const auto listener = entry.lock()) (*listener)();
  }
}

}  // namespace crpc::detail
