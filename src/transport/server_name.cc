#include "crpc/server_name.h"

#include <arpa/inet.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <mutex>

#include "transport/text_parsing.h"
#include "util/start_thread.h"

namespace crpc {
namespace {

/// Bounds the load on the resolver, however many endpoints share the name.
constexpr Duration kMinRefreshInterval = std::chrono::milliseconds(200);

/// `text` is a valid HOST:PORT.
bool is_ip_literal(std::string_view text) {
  in_addr parsed{};
  return text.starts_with('[') ||
         inet_pton(AF_INET, std::string(text.substr(0, text.rfind(':'))).c_str(), &parsed) == 1;
}

/// A new thread inherits the affinity of its creator, which may be an endpoint thread that spins on one core.
void adopt_process_affinity() {
  cpu_set_t cpus;
  if (sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0) sched_setaffinity(0, sizeof(cpus), &cpus);
}

}  // namespace

struct ServerName::State {
  void run_lookup() {
    std::vector<Address> result;
    try {
      result = Address::resolve_all(text);
    } catch (const Error&) {
      // The next refresh tries again.
    }
    const std::scoped_lock lock(mutex);
    if (!result.empty()) addresses = std::move(result);
    next_refresh_time = std::chrono::steady_clock::now() + kMinRefreshInterval;
  }

  std::string text;
  std::mutex mutex;
  std::vector<Address> addresses;
  /// TimePoint::max() for a fixed list, and while a lookup runs.
  TimePoint next_refresh_time = TimePoint::max();
};

ServerName::ServerName(std::vector<Address> addresses) : state_(std::make_shared<State>()) {
  if (addresses.empty()) throw Error("a ServerName needs at least one address");
  for (const Address& address : addresses)
    state_->text += (state_->text.empty() ? "" : ",") + address.to_string();
  state_->addresses = std::move(addresses);
}

ServerName ServerName::resolve(std::string_view text) {
  std::vector<Address> addresses = Address::resolve_all(text);
  text = detail::strip_whitespace(text);
  if (is_ip_literal(text)) return addresses.front();
  ServerName name(std::move(addresses));
  name.state_->text = boost::algorithm::to_lower_copy(std::string(text), std::locale::classic());
  name.state_->next_refresh_time = TimePoint{};
  return name;
}

std::vector<Address> ServerName::get_addresses() const {
  if (!state_) return {address_};
  const std::scoped_lock lock(state_->mutex);
  return state_->addresses;
}

void ServerName::start_refresh() const {
  if (!state_) return;
  const TimePoint now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(state_->mutex);
  if (now < state_->next_refresh_time) return;
  try {
    // getaddrinfo cannot be cancelled, so no destructor waits for the thread.
    detail::start_thread("crpc-resolver", [state = state_] {
      adopt_process_affinity();
      state->run_lookup();
    }).detach();
    state_->next_refresh_time = TimePoint::max();
  } catch (const Error&) {
    state_->next_refresh_time = now + kMinRefreshInterval;
  }
}

std::string ServerName::to_string() const { return state_ ? state_->text : address_.to_string(); }

}  // namespace crpc
