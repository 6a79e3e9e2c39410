#include "core/path/name_state.h"

namespace crpc::detail {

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
  if (!resolver_) return;
  Lock lock(mutex);
  if (resolver_->get_time() >= lookup_time_ + min_interval && can_start_lookup()) start_lookup(lock);
}

std::uint64_t NameState::request_lookup() {
  if (!resolver_) return 0;
  Lock lock(mutex);
  const std::uint64_t lookup_number = requested_number_ = started_number_ + 1;
  if (can_start_lookup()) start_lookup(lock);
  return lookup_number;
}

NameState::LookupStatus NameState::get_lookup_status(std::uint64_t min_lookup_number) const {
  const Lock lock(mutex);
  if (ended_number_ < min_lookup_number) return {};
  if (succeeded_number_ < min_lookup_number) return {.has_ended = true, .error_message = error_message_};
  return {.has_ended = true, .has_succeeded = true};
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

void NameState::start_lookup(Lock& lock) {
  const Resolver::Callback callback = [self = shared_from_this(), number = started_number_ + 1](
                                          std::vector<Address> addresses, std::string error_message) {
    self->finish_lookup(number, std::move(addresses), std::move(error_message));
  };
  ++started_number_;
  ++running_count_;
  lookup_time_ = resolver_->get_time();
  lock.unlock();
  resolver_->start_lookup(text_, callback);
}

void NameState::finish_lookup(std::uint64_t lookup_number, std::vector<Address> addresses,
                              std::string error_message) {
  Lock lock(mutex);
  --running_count_;
  if (!addresses.empty() && lookup_number > succeeded_number_) {
    succeeded_number_ = lookup_number;
    addresses_ = std::move(addresses);
  }
  if (lookup_number > ended_number_) {
    ended_number_ = lookup_number;
    error_message_ = std::move(error_message);
  }
  if (lookup_number == started_number_) lookup_time_ = resolver_->get_time();
  notify_listeners();
  if (requested_number_ > started_number_ && can_start_lookup()) start_lookup(lock);
}

void NameState::notify_listeners() {
  for (const auto& entry : listeners_) {
    if (const auto listener = entry.lock()) (*listener)();
  }
}

}  // namespace crpc::detail
