// Errors, credentials, clients and sessions of the C API.

#include <cstring>

#include "handles.h"

using crpc::c::catch_errors;
using crpc::c::create_handle;
using crpc::c::require_argument;

namespace {

crpc_error out_of_memory_error{"out of memory"};

std::vector<crpc::Address> resolve_addresses(const char* const* texts, std::size_t address_count) {
  std::vector<crpc::Address> addresses;
  for (const char* text : std::span(require_argument(texts, "addresses"), address_count))
    addresses.push_back(crpc::Address::resolve(require_argument(text, "addresses[i]")));
  return addresses;
}

const crpc::SessionOptions& require_session_options(const crpc_session_options* options) {
  if (options == nullptr || options->value.service_name.is_missing()) {
    throw crpc::Error(
        "the session's service name is missing: pass options with crpc_session_options_set_service_name, or "
        "with crpc_session_options_set_unnamed to accept any server");
  }
  return options->value;
}

}  // namespace

crpc_error* crpc::c::make_error(const char* message) noexcept {
  try {
    return new crpc_error{message};
  } catch (const std::bad_alloc&) {
    return &out_of_memory_error;
  }
}

const char* crpc_get_version() { return CRPC_VERSION; }

const char* crpc_error_get_message(const crpc_error* error) { return error->message.c_str(); }

void crpc_error_destroy(crpc_error* error) {
  if (error != &out_of_memory_error) delete error;
}

crpc_error* crpc_credentials_load_file(const char* path, crpc_credentials** credentials) {
  return create_handle(credentials, "credentials",
                       [&] { return crpc::Credentials::load_file(require_argument(path, "path")); });
}

crpc_error* crpc_credentials_parse_text(const char* text, crpc_credentials** credentials) {
  return create_handle(credentials, "credentials",
                       [&] { return crpc::Credentials::parse_text(require_argument(text, "text")); });
}

crpc_error* crpc_credentials_parse_hex(const char* text, crpc_credentials** credentials) {
  return create_handle(credentials, "credentials",
                       [&] { return crpc::ClusterKey::parse_hex(require_argument(text, "text")); });
}

crpc_error* crpc_credentials_make_insecure(crpc_credentials** credentials) {
  return create_handle(credentials, "credentials", crpc::Credentials::make_insecure);
}

void crpc_credentials_destroy(crpc_credentials* credentials) { delete credentials; }

crpc_error* crpc_client_options_create(crpc_client_options** options) {
  return create_handle(options, "options", [] { return crpc::ClientOptions{}; });
}

void crpc_client_options_set_thread_count(crpc_client_options* options, size_t thread_count) {
  options->value.thread_count = thread_count;
}

void crpc_client_options_set_max_message_bytes(crpc_client_options* options, size_t max_message_bytes) {
  options->value.limits.max_message_bytes = max_message_bytes;
}

void crpc_client_options_set_busy_poll(crpc_client_options* options, bool busy_poll) {
  options->value.tuning.busy_poll = busy_poll;
}

void crpc_client_options_set_failure_timeout_ns(crpc_client_options* options, int64_t timeout_ns) {
  options->value.tuning.failure_timeout = crpc::Duration(timeout_ns);
}

void crpc_client_options_set_dscp(crpc_client_options* options, uint32_t dscp) {
  options->value.tuning.dscp = dscp;
}

void crpc_client_options_set_log_callback(crpc_client_options* options, crpc_log_callback callback,
                                          void* user_data) {
  static_assert(CRPC_LOG_INFO == static_cast<int>(crpc::LogLevel::kInfo) &&
                CRPC_LOG_ERROR == static_cast<int>(crpc::LogLevel::kError));
  options->value.log = nullptr;
  if (callback == nullptr) return;
  // std::function stores two pointers without allocating.
  options->value.log = [callback, user_data](crpc::LogLevel level, std::string_view message) {
    callback(static_cast<crpc_log_level>(level), std::string(message).c_str(), user_data);
  };
}

crpc_error* crpc_client_options_set_faults(crpc_client_options* options, const char* faults) {
  return catch_errors([&] {
    require_argument(options, "options")->value.faults =
        crpc::FaultOptions::parse(require_argument(faults, "faults"));
  });
}

void crpc_client_options_destroy(crpc_client_options* options) { delete options; }

crpc_error* crpc_client_create(const crpc_credentials* credentials, const crpc_client_options* options,
                               crpc_client** client) {
  return create_handle(client, "client", [&] {
    crpc::ClientOptions client_options = options != nullptr ? options->value : crpc::ClientOptions{};
    client_options.credentials = require_argument(credentials, "credentials")->value;
    return crpc::Client(client_options);
  });
}

crpc_error* crpc_client_set_credentials(crpc_client* client, const crpc_credentials* credentials) {
  return catch_errors([&] {
    require_argument(client, "client")
        ->value.set_credentials(require_argument(credentials, "credentials")->value);
  });
}

crpc_error* crpc_client_get_statistic(crpc_client* client, const char* name, uint64_t* value) {
  return catch_errors([&] {
    *require_argument(value, "value") = 0;
    const std::string_view expected_name = require_argument(name, "name");
    const crpc::Statistics statistics = require_argument(client, "client")->value.get_statistics();
    const crpc::Counter* counter = nullptr;
#define CRPC_MATCH_METRIC(member, type, description) \
  if (expected_name == #member) counter = &statistics.member;
    CRPC_FOR_EACH_METRIC(CRPC_MATCH_METRIC)
#undef CRPC_MATCH_METRIC
    if (counter == nullptr) throw crpc::Error("no statistic has the name '" + std::string(name) + "'");
    *value = *counter;
  });
}

static crpc_error* format_statistics(crpc_client* client, char** text,
                                     std::string (*format)(const crpc::Statistics&)) {
  return catch_errors([&] {
    *require_argument(text, "text") = nullptr;
    *text = strdup(format(require_argument(client, "client")->value.get_statistics()).c_str());
    if (*text == nullptr) throw std::bad_alloc();
  });
}

crpc_error* crpc_client_format_metrics(crpc_client* client, char** text) {
  return format_statistics(client, text, crpc::format_prometheus);
}

crpc_error* crpc_client_format_slow_calls(crpc_client* client, char** text) {
  return format_statistics(client, text, crpc::format_slow_calls);
}

void crpc_client_destroy(crpc_client* client) { crpc::c::destroy_handle(client); }

crpc_error* crpc_session_options_create(crpc_session_options** options) {
  return create_handle(options, "options", [] { return crpc::SessionOptions{}; });
}

void crpc_session_options_set_slot_count(crpc_session_options* options, uint32_t slot_count) {
  options->value.slot_count = slot_count;
}

void crpc_session_options_set_credit_count(crpc_session_options* options, uint32_t credit_count) {
  options->value.credit_count = credit_count;
}

void crpc_session_options_set_max_queued_calls(crpc_session_options* options, uint32_t max_queued_calls) {
  options->value.max_queued_calls = max_queued_calls;
}

void crpc_session_options_set_pin_incarnation(crpc_session_options* options, bool pin_incarnation) {
  options->value.pin_incarnation = pin_incarnation;
}

void crpc_session_options_set_balanced(crpc_session_options* options, bool is_balanced) {
  options->value.balancing_policy =
      is_balanced ? crpc::BalancingPolicy::kFewestOutstanding : crpc::BalancingPolicy::kOrdered;
}

crpc_error* crpc_session_options_set_service_name(crpc_session_options* options, const char* service_name) {
  return catch_errors([&] {
    require_argument(options, "options")->value.service_name = require_argument(service_name, "service_name");
  });
}

void crpc_session_options_set_unnamed(crpc_session_options* options) {
  options->value.service_name = crpc::ServiceName::make_unnamed();
}

void crpc_session_options_destroy(crpc_session_options* options) { delete options; }

crpc_error* crpc_client_open_session(crpc_client* client, const char* server,
                                     const crpc_session_options* options, crpc_session** session) {
  return create_handle(session, "session", [&] {
    return require_argument(client, "client")
        ->value.open_session(require_argument(server, "server"), require_session_options(options));
  });
}

crpc_error* crpc_session_close(crpc_session* session) {
  return catch_errors([&] { require_argument(session, "session")->value.close(); });
}

void crpc_session_destroy(crpc_session* session) { crpc::c::destroy_handle(session); }

crpc_error* crpc_mutable_server_name_create(const char* const* addresses, size_t address_count,
                                            crpc_mutable_server_name** name) {
  return create_handle(name, "name",
                       [&] { return crpc::MutableServerName(resolve_addresses(addresses, address_count)); });
}

crpc_error* crpc_mutable_server_name_set_addresses(crpc_mutable_server_name* name,
                                                   const char* const* addresses, size_t address_count) {
  return catch_errors([&] {
    require_argument(name, "name")->value.set_addresses(resolve_addresses(addresses, address_count));
  });
}

void crpc_mutable_server_name_destroy(crpc_mutable_server_name* name) { delete name; }

crpc_error* crpc_client_open_session_to_name(crpc_client* client, const crpc_mutable_server_name* name,
                                             const crpc_session_options* options, crpc_session** session) {
  return create_handle(session, "session", [&] {
    return require_argument(client, "client")
        ->value.open_session(require_argument(name, "name")->value, require_session_options(options));
  });
}

crpc_error* crpc_retry_options_create(crpc_retry_options** options) {
  return create_handle(options, "options", [] { return crpc::RetryOptions{}; });
}

void crpc_retry_options_set_max_attempts(crpc_retry_options* options, uint32_t max_attempts) {
  options->value.max_attempts = max_attempts;
}

void crpc_retry_options_set_backoff_ns(crpc_retry_options* options, int64_t initial_backoff_ns,
                                       int64_t max_backoff_ns) {
  options->value.initial_backoff = crpc::Duration(initial_backoff_ns);
  options->value.max_backoff = crpc::Duration(max_backoff_ns);
}

void crpc_retry_options_set_budget(crpc_retry_options* options, double budget_ratio, uint32_t budget_burst) {
  options->value.budget_ratio = budget_ratio;
  options->value.budget_burst = budget_burst;
}

void crpc_retry_options_set_resolution_timeout_ns(crpc_retry_options* options,
                                                  int64_t resolution_timeout_ns) {
  options->value.resolution_timeout = crpc::Duration(resolution_timeout_ns);
}

crpc_error* crpc_retry_options_add_idempotent_method(crpc_retry_options* options, uint64_t method) {
  return catch_errors([&] { require_argument(options, "options")->idempotent_methods.push_back(method); });
}

void crpc_retry_options_destroy(crpc_retry_options* options) { delete options; }

crpc_error* crpc_make_retrying_session(crpc_session* session, const crpc_retry_options* options,
                                       crpc_session** retrying_session) {
  return create_handle(retrying_session, "retrying_session", [&] {
    const crpc_retry_options defaults{};
    const crpc_retry_options& chosen = options != nullptr ? *options : defaults;
    return crpc::make_retrying_session(require_argument(session, "session")->value, chosen.value,
                                       chosen.idempotent_methods);
  });
}
