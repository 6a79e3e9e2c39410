#include "core/path/name_state.h"

namespace crpc::detail {

std::vector<Address> NameState::get_addresses() const {
  const Lock lock(mutex_);
  return addresses_;
}

void NameState::set_addresses(std::vector<Address> addresses) {
  Lock lock(mutex_);
  addresses_ = std::move(addresses);
  notify_listeners(lock);
}

void NameState::add_listener(const std::shared_ptr<const Listener>& listener) {
  const Lock lock(mutex_);
  if (listeners_.size() == listeners_.capacity())
    std::erase_if(listeners_, [](const auto& entry) { return entry.expired(); });
  listeners_.push_back(listener);
}

void NameState::start_refresh(Duration min_interval) {
  if (!resolver_) return;
  Lock lock(mutex_);
  if (!is_lookup_running() && resolver_->get_time() >= lookup_end_time_ + min_interval) start_lookup(lock);
}

std::uint64_t NameState::request_lookup() {
  if (!resolver_) return 0;
  Lock lock(mutex_);
  const std::uint64_t lookup_number = requested_count_ = ended_count_ + (is_lookup_running() ? 2 : 1);
  if (!is_lookup_running()) start_lookup(lock);
  return lookup_number;
}

bool NameState::has_lookup_ended(std::uint64_t lookup_number) const {
  const Lock lock(mutex_);
  return ended_count_ >= lookup_number;
}

void NameState::start_lookup(Lock& lock) {
  lookup_process_.emplace();
  lock.unlock();
  resolver_->start_lookup(text_, [self = shared_from_this()](std::vector<Address> addresses) {
    self->finish_lookup(std::move(addresses));
  });
}

void NameState::finish_lookup(std::vector<Address> addresses) {
  Lock lock(mutex_);
  if (!addresses.empty()) addresses_ = std::move(addresses);
  lookup_process_.reset();
  lookup_end_time_ = resolver_->get_time();
  ++ended_count_;
  notify_listeners(lock);
  lock.lock();
  if (requested_count_ > ended_count_ && !is_lookup_running()) start_lookup(lock);
}

void NameState::notify_listeners(Lock& lock) {
  const std::vector listeners = listeners_;
  lock.unlock();
  for (const auto& entry : listeners) {
    if (const auto listener = entry.lock()) (*listener)();
  }
}

}  // namespace crpc::detail
