#include "crpc/server_name.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/split.hpp>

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

/// One entry of a comma-separated list, with the result of its latest successful lookup.
struct NameEntry {
  std::string text;
  std::vector<Address> addresses{};
};

std::vector<Address> join_addresses(const std::vector<NameEntry>& entries) {
  std::vector<Address> addresses;
  for (const NameEntry& entry : entries) {
    std::ranges::copy_if(entry.addresses, std::back_inserter(addresses),
                         [&](const Address& address) { return std::ranges::count(addresses, address) == 0; });
  }
  return addresses;
}

class SystemResolver final : public detail::Resolver, public std::enable_shared_from_this<SystemResolver> {
 public:
  explicit SystemResolver(std::vector<NameEntry> entries) : entries_(std::move(entries)) {}

  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }

  void start_lookup(const std::string& /*name*/, const Callback& callback) override {
    try {
      // getaddrinfo cannot be cancelled, so no destructor waits for the thread.
      detail::start_thread("crpc-resolver", [self = shared_from_this(), callback] {
        callback(self->run_lookup());
      }).detach();
    } catch (const std::exception&) {
      callback({});
    }
  }

 private:
  /// An entry whose lookup fails keeps its addresses. Returns none if all fail.
  std::vector<Address> run_lookup() {
    adopt_process_affinity();
    std::vector<Address> addresses;
    for (NameEntry& entry : entries_) {
      try {
        std::vector<Address> entry_addresses = Address::resolve_all(entry.text);
        const std::lock_guard<std::mutex> lock(detail::NameState::get_mutex());
        entry.addresses = std::move(entry_addresses);
        addresses = join_addresses(entries_);
      } catch (const std::exception&) {
        continue;
      }
    }
    return addresses;
  }

  /// The mutex of NameState guards their addresses, because lookups can overlap.
  std::vector<NameEntry> entries_;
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
  std::vector<NameEntry> entries;
  std::string lookup_error;
  bool has_host_name = false;
  for (const std::string& entry_text : texts) {
    NameEntry& entry = entries.emplace_back(NameEntry{std::string(detail::strip_whitespace(entry_text))});
    try {
      entry.addresses = Address::resolve_all(entry.text);
    } catch (const detail::LookupError& error) {
      // open_session has no address in which it could check the port.
      if (detail::parse_number<std::uint16_t>(entry.text.substr(entry.text.rfind(':') + 1)) == 0)
        throw Error(fmt::format("the server address {} needs a port from 1 to 65535", entry.text));
      if (lookup_error.empty()) lookup_error = error.what();
    }
    has_host_name |= !detail::is_ip_literal(entry.text);
  }
  std::vector<Address> addresses = join_addresses(entries);
  if (!has_host_name) return entries.size() == 1 ? addresses.front() : ServerName(std::move(addresses));
  prevent_module_unloading();
  const auto state = std::make_shared<detail::NameState>(
      boost::algorithm::to_lower_copy(std::string(text), std::locale::classic()), std::move(addresses),
      std::make_shared<SystemResolver>(std::move(entries)));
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
