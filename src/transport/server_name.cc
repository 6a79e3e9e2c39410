#include "crpc/server_name.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <netdb.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/split.hpp>
#include <deque>
#include <map>
#include <utility>

#include "core/path/name_state.h"
#include "transport/lookup_error.h"
#include "transport/text_parsing.h"
#include "util/ip_address.h"
#include "util/start_thread.h"

namespace crpc {
namespace {

[[gnu::constructor]] void register_name_fork_handlers() {
  detail::ForkMutex::register_fork_handlers<detail::NameState::get_mutex>();
}

/// A new thread inherits the affinity of its creator, which may be an endpoint thread that spins on one core.
void adopt_process_affinity() {
  cpu_set_t cpus;
  if (sched_getaffinity(getpid(), sizeof(cpus), &cpus) == 0) sched_setaffinity(0, sizeof(cpus), &cpus);
}

/// A resolver thread can outlive every object of the library, so dlclose must not unmap its code. That code
/// is in libcrpc_c, in a shared object that links the static library, or in the executable, which is never
/// unmapped.
void prevent_module_unloading() {
  static const char kModuleMarker = 0;
  Dl_info module{};
  if (dladdr(&kModuleMarker, &module) != 0) dlopen(module.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
}

/// Returns the result of getaddrinfo for one IP version of the host of `name`, which is "HOST:PORT".
int query_ip_version(const std::string& name, bool is_ipv4) {
  const addrinfo hints{.ai_family = is_ipv4 ? AF_INET : AF_INET6, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  const int code = getaddrinfo(name.substr(0, name.rfind(':')).c_str(), nullptr, &hints, &results);
  if (code == 0) freeaddrinfo(results);
  return code;
}

/// getaddrinfo succeeds if the query for either IP version does. The `previous` addresses of the other one
/// stay while its query fails, unless the answer shows that the name has moved.
std::vector<Address> resolve_again(const std::string& name, const std::vector<Address>& previous) {
  std::vector<Address> addresses = Address::resolve_all(name);
  const bool is_ipv4 = !addresses.front().is_ipv4();
  const auto has_version = [is_ipv4](const Address& address) { return address.is_ipv4() == is_ipv4; };
  const bool has_moved = !std::ranges::all_of(previous, has_version) &&
                         std::ranges::find_first_of(addresses, previous) == addresses.end();
  if (has_moved || std::ranges::any_of(addresses, has_version) || std::ranges::none_of(previous, has_version))
    return addresses;
  const int code = query_ip_version(name, is_ipv4);
  // The failure has ended, or the hosts file overrides DNS.
  if (code == 0) return Address::resolve_all(name);
  if (code == EAI_NONAME || code == EAI_NODATA || code == EAI_ADDRFAMILY) return addresses;
  std::ranges::copy_if(
      previous, std::inserter(addresses, has_version(previous.front()) ? addresses.begin() : addresses.end()),
      has_version);
  return addresses;
}

/// Runs the lookups of one ServerName. A thread that takes a lookup starts the next thread, so the caller
/// does not pay for one per entry, and a blocked lookup delays no other.
class SystemResolver final : public detail::Resolver, public std::enable_shared_from_this<SystemResolver> {
 public:
  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }

  /// Returns the previous result for `name`. An empty one changes nothing.
  std::vector<Address> exchange_result(const std::string& name, const std::vector<Address>& addresses) {
    const Lock lock(detail::NameState::get_mutex());
    return addresses.empty() ? results_[name] : std::exchange(results_[name], addresses);
  }

  void start_lookup(const std::string& name, const Callback& callback) override {
    Lock lock(detail::NameState::get_mutex());
    if (state_.process.is_inherited()) state_ = State();
    state_.queue.push_back({name, callback});
    add_thread(std::move(lock));
  }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Lookup {
    std::string name;
    Callback callback;
  };
  struct State {
    detail::ForkDetector process;
    std::deque<Lookup> queue;
    std::size_t thread_count = 0;
    bool is_thread_starting = false;
  };

  /// Each thread holds a socket while the DNS server is silent.
  static constexpr std::size_t kMaxThreadCount = 64;

  /// Starts a thread if the queue needs one. The queued lookups fail if no thread can run them.
  void add_thread(Lock lock) {
    if (state_.queue.empty() || state_.is_thread_starting || state_.thread_count == kMaxThreadCount) return;
    state_.is_thread_starting = true;
    lock.unlock();
    try {
      // getaddrinfo cannot be cancelled, so no destructor waits for the thread.
      detail::start_thread("crpc-resolver", [self = shared_from_this()] { self->run_queue(); }).detach();
    } catch (const std::exception&) {
      std::deque<Lookup> failed_lookups;
      lock.lock();
      state_.is_thread_starting = false;
      if (state_.thread_count == 0) failed_lookups.swap(state_.queue);
      lock.unlock();
      for (const Lookup& lookup : failed_lookups) lookup.callback({});
    }
  }

  void run_queue() {
    adopt_process_affinity();
    Lock lock(detail::NameState::get_mutex());
    state_.is_thread_starting = false;
    ++state_.thread_count;
    for (; !state_.queue.empty(); lock = Lock(detail::NameState::get_mutex())) {
      const Lookup lookup = std::move(state_.queue.front());
      state_.queue.pop_front();
      add_thread(std::exchange(lock, Lock()));
      lookup.callback(run_lookup(lookup.name));
    }
    --state_.thread_count;
  }

  /// Returns no address if the lookup fails.
  std::vector<Address> run_lookup(const std::string& name) {
    try {
      std::vector<Address> addresses = resolve_again(name, exchange_result(name, {}));
      exchange_result(name, addresses);
      return addresses;
    } catch (const std::exception&) {
      return {};
    }
  }

  /// The mutex of NameState guards these, because `fork` holds that mutex.
  State state_;
  std::map<std::string, std::vector<Address>> results_;
};

void check_not_empty(const std::vector<Address>& addresses) {
  if (addresses.empty()) throw Error("a ServerName needs at least one address");
}

/// open_session checks the other names, but cannot check a later list.
std::vector<Address> validate_mutable_addresses(std::vector<Address> addresses) {
  check_not_empty(addresses);
  for (const Address& address : addresses) {
    if (address.port == 0)
      throw Error("the server address " + address.to_string() + " needs a port from 1 to 65535");
  }
  return addresses;
}

/// Two mutable names with equal lists can diverge, so each has a text of its own.
std::string make_unique_text() {
  static std::atomic<std::uint64_t> name_count = 0;
  return fmt::format("mutable name {}", ++name_count);
}

}  // namespace

ServerName::ServerName(std::vector<Address> addresses) {
  check_not_empty(addresses);
  std::string text;
  for (const Address& address : addresses) text += (text.empty() ? "" : ",") + address.to_string();
  state_ = std::make_shared<detail::NameState>(std::move(text), std::move(addresses), nullptr);
}

ServerName ServerName::resolve(std::string_view text) {
  text = detail::strip_whitespace(text);
  std::vector<std::string> texts;
  boost::algorithm::split(texts, text, [](char character) { return character == ','; });
  std::vector<std::shared_ptr<detail::NameState>> entries;
  const auto resolver = std::make_shared<SystemResolver>();
  std::string lookup_error;
  bool has_host_name = false;
  for (const std::string& padded_text : texts) {
    const std::string entry_text(detail::strip_whitespace(padded_text));
    std::vector<Address> addresses;
    try {
      addresses = Address::resolve_all(entry_text);
    } catch (const detail::LookupError& error) {
      // open_session has no address in which it could check the port.
      if (detail::parse_number<std::uint16_t>(entry_text.substr(entry_text.rfind(':') + 1)) == 0)
        throw Error(fmt::format("the server address {} needs a port from 1 to 65535", entry_text));
      if (lookup_error.empty()) lookup_error = error.what();
    }
    const bool is_host_name = !detail::is_ip_literal(entry_text);
    has_host_name |= is_host_name;
    if (is_host_name) resolver->exchange_result(entry_text, addresses);
    entries.push_back(std::make_shared<detail::NameState>(entry_text, std::move(addresses),
                                                          is_host_name ? resolver : nullptr));
  }
  const auto state = detail::NameState::make_list(
      boost::algorithm::to_lower_copy(std::string(text), std::locale::classic()), std::move(entries));
  if (!has_host_name)
    return texts.size() == 1 ? state->get_addresses().front() : ServerName(state->get_addresses());
  prevent_module_unloading();
  state->lookup_error = std::move(lookup_error);
  return ServerName(state);
}

std::vector<Address> ServerName::get_addresses() const {
  return state_ ? state_->get_addresses() : std::vector{address_};
}

std::string ServerName::get_lookup_error() const {
  return get_addresses().empty() ? state_->lookup_error : std::string();
}

void ServerName::start_refresh() const {
  if (state_) state_->start_refresh(detail::NameState::kMinRefreshInterval);
}

std::string ServerName::to_string() const { return state_ ? state_->get_text() : address_.to_string(); }

MutableServerName::MutableServerName(std::vector<Address> addresses)
    : ServerName(std::make_shared<detail::NameState>(
          make_unique_text(), validate_mutable_addresses(std::move(addresses)), nullptr, true)) {}

void MutableServerName::set_addresses(std::vector<Address> addresses) const {
  detail::NameState* const state = detail::NameState::find_state(*this);
  if (state == nullptr) throw Error("this MutableServerName was moved from or overwritten");
  state->set_addresses(validate_mutable_addresses(std::move(addresses)));
}

}  // namespace crpc
