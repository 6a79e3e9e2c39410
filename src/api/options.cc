#include "crpc/options.h"

#include <fmt/chrono.h>

#include "crpc/call_options.h"
#include "wire/datagram.h"
#include "wire/frames.h"

namespace crpc {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLargestLimit = std::size_t{1} << 40;

template <class Value>
void check_range(std::string_view name, Value value, std::type_identity_t<Value> minimum,
                 std::type_identity_t<Value> maximum) {
  if (value < minimum || value > maximum)
    throw Error(fmt::format("{} is {}, but must be from {} to {}", name, value, minimum, maximum));
}

void check_service_name(const ServiceName& service_name) {
  static_assert(ServiceName::kMaxBytes == detail::kMaxServiceNameBytes);
  const std::string_view name = service_name.get_text();
  if (const std::size_t index = name.find_first_not_of(detail::kServiceNameCharacters);
      index != std::string_view::npos) {
    throw Error(fmt::format(
        "service_name has the byte {:#04x} at index {}, but must consist of letters, digits and ._:/-",
        static_cast<unsigned char>(name[index]), index));
  }
}

}  // namespace

void ServiceName::throw_size_error(std::size_t size) {
  throw Error(fmt::format("service_name has {} bytes, but must have at most {}", size, kMaxBytes));
}

void validate_options(const SessionOptions& options) {
  check_range("slot_count", options.slot_count, 0, detail::kMaxSlotCount);
  if (options.credit_count != 0) {
    check_range("credit_count", options.credit_count,
                options.slot_count != 0 ? options.slot_count : detail::kDefaultSlotCount,
                detail::kMaxCreditCount);
  }
  check_range("max_queued_calls", options.max_queued_calls, 1, 1U << 30);
  check_range("balancing_policy", static_cast<unsigned>(options.balancing_policy), 0, 1);
  if (options.pin_incarnation && options.balancing_policy != BalancingPolicy::kOrdered)
    throw Error("pin_incarnation binds a session to one server, so its balancing_policy must be ordered");
  if (options.service_name.is_missing()) {
    throw Error(
        "the session's service_name is missing: set it to the service_name of the server, or choose "
        "ServiceName::make_unnamed() to accept any server");
  }
  check_service_name(options.service_name);
}

void validate_options(const EndpointOptions& options) {
  if (!options.credentials.is_insecure() && options.credentials.get_keys().empty()) {
    throw Error(
        "credentials are missing: supply a cluster key (crpc keygen writes one), or choose "
        "Credentials::make_insecure()");
  }
  if (!options.listen.empty() && options.service_name.is_missing()) {
    throw Error(
        "the server's service_name is missing: name what it holds, such as \"balances/7\", and give its "
        "sessions the same name, or choose ServiceName::make_unnamed()");
  }
  check_service_name(options.service_name);
  const Limits& limits = options.limits;
  check_range("max_message_bytes", limits.max_message_bytes, 1, std::size_t{1} << 30);
  check_range("max_queued_calls", limits.max_queued_calls, 1, kLargestLimit);
  check_range("max_queued_bytes", limits.max_queued_bytes, 1, kLargestLimit);
  check_range("max_server_memory_bytes", limits.max_server_memory_bytes, 16384, kLargestLimit);
  check_range("max_deferred_calls", limits.max_deferred_calls, 1, kLargestLimit);
  check_range("max_connections", limits.max_connections, 1, std::size_t{1} << 24);
  check_range("max_unconfirmed_connections", limits.max_unconfirmed_connections, 1, std::size_t{1} << 24);
  check_range("max_response_memory_bytes", limits.max_response_memory_bytes, 1, kLargestLimit);
  check_range("max_slots_per_session", limits.max_slots_per_session, 1, detail::kMaxSlotCount);
  check_range("max_credits_per_session", limits.max_credits_per_session, limits.max_slots_per_session,
              detail::kMaxCreditCount);

  const Tuning& tuning = options.tuning;
  check_range("mtu", tuning.mtu, detail::kMinMtu, detail::kMaxMtu);
  check_range("socket_buffer_bytes", tuning.socket_buffer_bytes, 16384, std::size_t{1} << 29);
  check_range("max_batch_delay", tuning.max_batch_delay, 0ms, 50ms);
  // A call may leave at half of the idle timeout, and the probe for its loss may wait 32 ms for pacing.
  check_range("idle_timeout", tuning.idle_timeout, 100ms, 24h);
  check_range("failure_timeout", tuning.failure_timeout, 10ms, 24h);
  check_range("give_up_timeout", tuning.give_up_timeout, 10ms, 24h);
  check_range("slow_call_threshold", tuning.slow_call_threshold, 1us, Duration::max());
  check_range("dscp", tuning.dscp, 0, 63);
  validate_options(options.faults);
}

}  // namespace crpc
