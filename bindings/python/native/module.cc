// Defines the module crpc._native, whose interface is in crpc/_native.pyi.

#include <pybind11/stl.h>

#include "crpc/method_id.h"
#include "crpc/retry.h"
#include "handles.h"

namespace crpc::python {
namespace {

void register_error_translator() {
  // The reference is never released, because the translator stays registered until the process exits.
  static const py::handle error_type =
      py::object(py::module_::import("crpc._errors").attr("Error")).release();
  py::register_local_exception_translator([](std::exception_ptr exception) {
    try {
      std::rethrow_exception(std::move(exception));
    } catch (const Error& error) {
      PyErr_SetObject(error_type.ptr(), decode_text(error.what()).ptr());
    }
  });
}

void define_credentials(py::module_& module) {
  py::class_<Credentials>(module, "Credentials", py::module_local())
      .def_static("load_file", [](py::handle path) { return Credentials::load_file(convert_path(path)); })
      .def_static(
          "parse_hex",
          [](py::handle text) { return Credentials(ClusterKey::parse_hex(convert_text(text, "text"))); })
      .def_static("make_insecure", &Credentials::make_insecure);
}

std::shared_ptr<ClientHandle> create_client(const Credentials& credentials, py::handle thread_count,
                                            py::handle max_message_bytes, bool busy_poll, py::handle faults,
                                            py::handle dscp, py::handle failure_timeout) {
  ClientOptions options{.credentials = credentials};
  set_integer_option(options.thread_count, thread_count, "thread_count");
  set_integer_option(options.limits.max_message_bytes, max_message_bytes, "max_message_bytes");
  options.tuning.busy_poll = busy_poll;
  set_integer_option(options.tuning.dscp, dscp, "dscp");
  set_duration_option(options.tuning.failure_timeout, failure_timeout, "failure_timeout");
  if (!faults.is_none()) options.faults = FaultOptions::parse(convert_text(faults, "faults"));
  return ClientHandle::create_client(options);
}

void set_session_limits(SessionOptions& options, py::handle slot_count, py::handle credit_count,
                        py::handle max_queued_calls) {
  set_integer_option(options.slot_count, slot_count, "slot_count");
  set_integer_option(options.credit_count, credit_count, "credit_count");
  set_integer_option(options.max_queued_calls, max_queued_calls, "max_queued_calls");
}

SessionHandle open_session(const std::shared_ptr<ClientHandle>& client, py::handle server,
                           py::handle slot_count, py::handle credit_count, py::handle max_queued_calls,
                           bool pin_incarnation, py::handle service_name, bool balanced) {
  SessionOptions options{.pin_incarnation = pin_incarnation,
                         .service_name = convert_text(service_name, "service_name")};
  if (balanced) options.balancing_policy = BalancingPolicy::kFewestOutstanding;
  // The package has refused a missing name, and passes "" for crpc.UNNAMED.
  if (options.service_name.is_missing()) options.service_name = ServiceName::make_unnamed();
  set_session_limits(options, slot_count, credit_count, max_queued_calls);
  if (py::isinstance<MutableServerName>(server))
    return {client, client->open_session(server.cast<const MutableServerName&>(), options)};
  return {client, client->open_session(resolve_server_name(server), options)};
}

std::vector<SessionHandle> open_shard_sessions(const std::shared_ptr<ClientHandle>& client, py::handle seeds,
                                               py::handle service, py::handle shard_count,
                                               py::handle open_timeout, py::handle slot_count,
                                               py::handle credit_count, py::handle max_queued_calls) {
  replication::ShardedSessionOptions options;
  set_integer_option(options.shard_count, shard_count, "shard_count");
  set_duration_option(options.open_timeout, open_timeout, "open_timeout");
  set_session_limits(options.session, slot_count, credit_count, max_queued_calls);
  const ServerName seed_name = py::isinstance<MutableServerName>(seeds)
                                   ? ServerName(seeds.cast<const MutableServerName&>())
                                   : resolve_seeds(seeds);
  std::vector<SessionHandle> shards;
  for (Session& session : client->open_shard_sessions(seed_name, convert_text(service, "service"), options))
    shards.push_back({client, std::move(session)});
  return shards;
}

std::uint32_t compute_shard_index(py::handle key, std::uint32_t shard_count) {
  if (shard_count == 0) throw py::value_error("shard_count is 0, but must be at least 1");
  if (PyUnicode_Check(key.ptr()))
    return replication::compute_shard_index(convert_text(key, "key"), shard_count);
  // A NumPy integer also has the buffer protocol.
  if (!PyIndex_Check(key.ptr()) && PyObject_CheckBuffer(key.ptr()))
    return replication::compute_shard_index(as_text(BytesArgument(key, "key").get_view()), shard_count);
  return replication::compute_shard_index(convert_integer(key, "key", UINT64_MAX), shard_count);
}

void define_server_name(py::module_& module) {
  py::class_<MutableServerName>(module, "MutableServerName", py::module_local())
      .def(py::init([](const py::list& texts) { return MutableServerName(resolve_addresses(texts)); }))
      .def("set_addresses", [](const MutableServerName& name, const py::list& texts) {
        name.set_addresses(resolve_addresses(texts));
      });
}

py::dict get_statistics(const ClientHandle& client) {
  const Statistics statistics = client.get_statistics();
  py::dict values;
#define CRPC_ADD_METRIC(name, type, description) values[#name] = std::uint64_t{statistics.name};
  CRPC_FOR_EACH_METRIC(CRPC_ADD_METRIC)
#undef CRPC_ADD_METRIC
  return values;
}

void define_client(py::module_& module) {
  py::class_<ClientHandle, std::shared_ptr<ClientHandle>>(module, "Client")
      .def(py::init(&create_client))
      .def("open_session", &open_session)
      .def("open_shard_sessions", &open_shard_sessions)
      .def("set_credentials", &ClientHandle::set_credentials)
      .def("get_statistics", &get_statistics)
      .def("format_prometheus",
           [](const ClientHandle& client) { return format_prometheus(client.get_statistics()); })
      .def("format_slow_calls",
           [](const ClientHandle& client) { return format_slow_calls(client.get_statistics()); })
      .def("close", &ClientHandle::close);
  module.def("close_all_clients", &ClientHandle::close_all_clients);
}

ResultHandle start_call(const SessionHandle& session, py::handle method, py::handle request,
                        py::handle timeout, py::handle deadline, py::handle priority, py::handle metadata,
                        py::handle record_timing, py::handle wait_for_ready) {
  const MethodId selector = convert_method(method);
  CallOptions options{.record_timing = convert_boolean(record_timing, "record_timing"),
                      .wait_for_ready = convert_boolean(wait_for_ready, "wait_for_ready")};
  set_duration_option(options.timeout, timeout, "timeout");
  if (!deadline.is_none()) options.deadline = convert_deadline(deadline);
  options.priority =
      static_cast<Priority>(convert_integer(priority, "priority", static_cast<int>(Priority::kHigh)));
  const Metadata entries = metadata.is_none() ? Metadata() : convert_metadata(metadata);
  options.metadata = entries;
  return {session, selector, BytesArgument(request, "request").get_view(), std::move(options)};
}

SessionHandle add_retries(const SessionHandle& handle, py::handle max_attempts, py::handle initial_backoff,
                          py::handle max_backoff, py::handle budget_ratio, py::handle budget_burst,
                          py::handle resolution_timeout, const py::list& idempotent_methods) {
  handle.client->check_process();
  RetryOptions options;
  set_integer_option(options.max_attempts, max_attempts, "max_attempts");
  set_duration_option(options.initial_backoff, initial_backoff, "initial_backoff");
  set_duration_option(options.max_backoff, max_backoff, "max_backoff");
  if (!budget_ratio.is_none()) options.budget_ratio = convert_number(budget_ratio, "budget_ratio");
  set_integer_option(options.budget_burst, budget_burst, "budget_burst");
  set_duration_option(options.resolution_timeout, resolution_timeout, "resolution_timeout");
  std::vector<MethodId> methods;
  for (const py::handle method : idempotent_methods) methods.push_back(convert_method(method));
  return {handle.client, make_retrying_session(handle.session, options, methods)};
}

void define_session(py::module_& module) {
  py::class_<SessionHandle>(module, "Session")
      .def("start_call", &start_call)
      .def("add_retries", &add_retries)
      .def("close", [](const SessionHandle& handle) { handle.session.close(); });
}

py::object convert_timing(const CallTiming* timing) {
  if (timing == nullptr) return py::none();
  py::dict fields;
  for (const auto& [name, duration] : {std::pair("queued", timing->queued),
                                       {"paced", timing->paced},
                                       {"network", timing->network},
                                       {"server_queued", timing->server_queued},
                                       {"handler", timing->handler},
                                       {"response_queued", timing->response_queued},
                                       {"backoff", timing->backoff},
                                       {"unattributed", timing->unattributed}})
    fields[name] = std::chrono::duration<double>(duration).count();
  fields["retransmission_count"] = timing->retransmission_count;
  fields["retry_count"] = timing->retry_count;
  return fields;
}

py::tuple wait_for_fields(const ResultHandle& handle) {
  handle.wait_until_ready(Duration::max());
  const CallResult& result = handle.get_pending_result().get_result();
  const std::optional<Address> redirect_address = result.get_redirect_address();
  return py::make_tuple(to_string(result.status), to_string(result.execution),
                        py::bytes(as_text(result.response())), decode_text(result.get_error_message()),
                        result.get_error_code(),
                        redirect_address ? std::optional(redirect_address->to_string()) : std::nullopt,
                        convert_timing(result.get_completion().timing));
}

void define_result(py::module_& module) {
  py::class_<CompletionQueue, std::shared_ptr<CompletionQueue>>(module, "CompletionQueue")
      .def(py::init())
      .def("get_descriptor", &CompletionQueue::get_descriptor)
      .def("copy_tokens", &CompletionQueue::copy_tokens)
      .def("remove_tokens", &CompletionQueue::remove_tokens);

  py::class_<ResultHandle>(module, "PendingResult")
      .def("wait_for_fields", &wait_for_fields)
      .def("wait_until_ready",
           [](const ResultHandle& handle, py::handle timeout) {
             return handle.wait_until_ready(convert_duration(timeout, "timeout"));
           })
      .def("spin_until_ready", &ResultHandle::spin_until_ready)
      .def("add_listener",
           [](const ResultHandle& handle, std::shared_ptr<CompletionQueue> queue, std::uint64_t token) {
             handle.get_pending_result().add_listener(std::move(queue), token);
           })
      .def("remove_listener",
           [](const ResultHandle& handle, const CompletionQueue& queue, std::uint64_t token) {
             handle.get_pending_result().remove_listener(queue, token);
           })
      .def("get_resolution", &ResultHandle::get_resolution)
      .def("cancel_call", &ResultHandle::cancel_call);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.attr("VERSION") = CRPC_VERSION;
  module.def(
      "derive_method_id",
      [](py::handle full_name) { return derive_method_id(convert_text(full_name, "full_name")); },
      "Returns the id that generated stubs use for a name such as 'bank.Shard/Debit'.");
  module.def("compute_shard_index", &compute_shard_index);
  module.def("copy_request", [](py::handle request) {
    if (PyBytes_CheckExact(request.ptr())) return py::reinterpret_borrow<py::bytes>(request);
    return py::bytes(as_text(BytesArgument(request, "request").get_view()));
  });
  register_error_translator();
  define_credentials(module);
  define_server_name(module);
  define_result(module);
  define_session(module);
  define_client(module);
}

}  // namespace crpc::python
