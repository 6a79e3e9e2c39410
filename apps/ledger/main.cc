#include "cluster/cluster_command.h"
#include "common/console.h"
#include "load/load_command.h"
#include "serve/serve_command.h"
#include "workload/flags.h"
#include "workload/process.h"

namespace ledger {
namespace {

constexpr const char* kFaultsDescription =
    "Faults for received datagrams, such as "
    "loss=0.01,duplicate=0.001,corrupt=0.001,reorder=0.01,delay-us=20,jitter-us=10";

void add_credential_flags(CLI::App& app, std::string& key_file, bool& is_insecure) {
  auto* key_flag = app.add_option("--key-file", key_file, "Cluster keys, 64 hexadecimal digits per line")
                       ->type_name("FILE");
  app.add_flag("--insecure", is_insecure, "No authentication and no encryption")->excludes(key_flag);
}

void add_endpoint_flags(CLI::App& app, EndpointFlags& flags) {
  add_credential_flags(app, flags.key_file, flags.is_insecure);
  add_parsed_flag(app, "--faults", flags.faults, crpc::FaultOptions::parse, kFaultsDescription);
  app.add_flag("--no-offload", flags.disable_offload, "Do not use GSO and GRO");
  app.add_option("--congestion-control", "No effect; accepted for scripts of version 0.1.0")
      ->check(CLI::IsMember({"queue-budget"}));
  add_duration_flag<std::micro>(app, "--max-batch-delay-us", flags.tuning.max_batch_delay, 0, 1e6,
                                "Longest wait for more calls to share a datagram");
  add_duration_flag<std::milli>(app, "--idle-timeout-ms", flags.tuning.idle_timeout, 1, 1e9,
                                "A server forgets a connection after this silence");
  add_number_flag(app, "--mtu", flags.tuning.mtu, 576, 9000, "Largest IP packet");
  add_number_flag(app, "--dscp", flags.tuning.dscp, 0, 63,
                  "Differentiated Services code point of sent datagrams");
  add_number_flag(app, "--socket-buffer-bytes", flags.tuning.socket_buffer_bytes, 1, 1 << 30,
                  "Requested size of each socket buffer");
}

void add_replica_flags(CLI::App& app, ServeCommand& command, CLI::Option* service) {
  auto* store =
      app.add_option("--store", command.store,
                     "Be the replica at --listen in this store: file:DIRECTORY or etcd:HOST:PORT,...")
          ->type_name("STORE")
          ->check([](const std::string& value) { return value.empty() ? "the value is empty" : ""; })
          ->needs(service);
  const auto add_path_flag = [&](const char* name, std::string& path, const char* description) {
    app.add_option(name, path, description)
        ->type_name("PATH")
        ->check([](const std::string& value) { return value.empty() ? "the path is empty" : ""; })
        ->needs(store);
  };
  add_path_flag("--data-directory", command.data_directory, "Keep the log and checkpoints on disk");
  add_duration_flag<std::milli>(app, "--election-timeout-ms", command.election_timeout, 5, 60000,
                                "A backup takes over after this silence of the primary")
      ->needs(store);
  app.add_option("--operators", command.operator_identities,
                 "Names of further keys that may run `crpc shard`")
      ->delimiter(',')
      ->type_name("NAME")
      ->needs(store);
  add_path_flag("--etcd-ca-file", command.etcd.ca_file, "The authority that signed etcd's certificates");
  add_path_flag("--etcd-certificate-file", command.etcd.certificate_file,
                "This client's certificate for etcd");
  add_path_flag("--etcd-key-file", command.etcd.key_file, "The private key of that certificate");
}

CLI::App* add_serve_command(CLI::App& parent, ServeCommand& command) {
  CLI::App& app =
      *parent.add_subcommand("serve", "Serve a balance shard, alone or as one of its three replicas");
  app.footer(
      "SIGTERM and SIGINT drain and exit; a replica first waits until its shard can spare it, which SIGQUIT "
      "skips. SIGHUP reloads --key-file, SIGUSR1 prints statistics.");
  app.add_option("--listen", command.listen, "Address to serve; port 0 selects a free port")
      ->type_name("IP:PORT")
      ->required();
  auto* service =
      app.add_option("--service", command.endpoint.service_name, "The service name")->type_name("NAME");
  app.add_option("--http-listen", command.http_listen, "Serve /metrics, /healthz and /readyz")
      ->type_name("IP:PORT");
  add_replica_flags(app, command, service);
  add_account_count_flag(app, command.account_count);
  add_duration_flag<std::micro>(app, "--handler-us", command.handler_time, 0, 6e7,
                                "Time for which every small-call handler spins");
  app.add_option("--execution-log", command.execution_log_path, "Append the call id of every handler run")
      ->type_name("FILE");
  auto* peers = app.add_option("--chunk-peers", command.chunk_peers, "Servers that receive background chunks")
                    ->delimiter(',')
                    ->type_name("HOST:PORT");
  add_number_flag(app, "--chunk-rate", command.chunk_rate, 0, 1e12, "Chunk bytes per second for the process")
      ->needs(peers);
  add_size_flag(app, "--chunk-bytes", command.chunk_bytes, "Size of a chunk")->needs(peers);
  add_number_flag(app, "--workers", command.worker_count, 1, 4096, "Threads for slow handlers");
  add_duration_flag<std::milli>(app, "--drain-timeout-ms", command.drain_timeout, 0, 1e7,
                                "Longest drain before exit");
  add_process_flags(app, command.process);
  add_endpoint_flags(app, command.endpoint);
  return &app;
}

CLI::App* add_load_command(CLI::App& parent, LoadCommand& command) {
  using crpc::Priority;
  CLI::App& app =
      *parent.add_subcommand("load", "Generate calls, verify every response and report rates and latency");
  add_load_flags(app, command);
  auto* servers = app.get_option("--servers")->required(false);
  auto* service = app.add_option("--service", command.endpoint.service_name, "The service of --cluster")
                      ->type_name("NAME");
  auto* cluster = app.add_option("--cluster", command.seeds,
                                 "Call all shards of a replicated service, found through these replicas")
                      ->type_name("HOST:PORT,...")
                      ->excludes(servers)
                      ->needs(service);
  service->needs(cluster);
  app.add_option("--services", command.service_names, "The service name that each of --servers must state")
      ->needs(servers)
      ->delimiter(',')
      ->type_name("NAME");
  add_number_flag(app, "--slots", command.slot_count, 1, 4096,
                  "Slots per session; default 32, or enough for the load")
      ->default_str("");
  add_number_flag(app, "--credits", command.credit_count, 1, 65535,
                  "Credits per session; default the library's")
      ->default_str("");
  add_number_flag(app, "--max-queued-calls", command.max_queued_calls, 1, 1e9,
                  "Queue limit per session; default the library's")
      ->default_str("");
  add_enum_flag(app, "--priority", command.priority,
                {{"low", Priority::kLow}, {"normal", Priority::kNormal}, {"high", Priority::kHigh}},
                "Priority of small calls")
      ->default_str("normal");
  add_number_flag(app, "--calls-per-session", command.calls_per_session, 1, 1e9,
                  "End the closed loop before --seconds, once this many calls of each session have succeeded")
      ->default_str("")
      ->needs("--depth")
      ->excludes("--warmup-seconds");
  add_number_flag(app, "--churn-rate", command.churn_rate, 0, 1e7, "Sessions replaced per second");
  app.add_flag("--bulk-separate-sessions", command.use_separate_bulk_sessions,
               "Give bulk calls sessions of their own");
  app.add_flag("--share-sockets", command.shares_sockets,
               "Give each thread one socket, on which each of its --endpoints has connections of its own");
  app.add_flag("--retry", command.uses_retrying_sessions, "Make every call through a retrying session")
      ->excludes(cluster);
  app.add_option("--history", command.history_path, "Write a CSV row per small-call completion")
      ->type_name("FILE");
  app.add_flag(
      "--history-details", command.write_history_details,
      "Add the CSV columns server_index, response_crc, account, operation, amount, outcome and balance");
  app.add_flag("--resolve", command.resolve_unknown, "Ask for the resolution of every unknown outcome");
  app.add_option("--resolutions", command.resolutions_path,
                 "Write a CSV row per resolution; implies --resolve")
      ->type_name("FILE");
  add_duration_flag<std::milli>(app, "--resolve-timeout-ms", command.resolve_timeout, 0, 1e7,
                                "Longest wait for resolutions at the end");
  add_endpoint_flags(app, command.endpoint);
  return &app;
}

void add_cluster_command(CLI::App& parent, ClusterCommand& command) {
  CLI::App& app =
      *parent.add_subcommand("cluster", "Run servers and clients on this machine and audit the balances");
  app.footer(
      "Process counts and rates that are not given follow from the number of CPUs. Without --key-file or "
      "--insecure, a temporary key is used.");
  add_number_flag(app, "--server-count,--servers", command.server_count, 1, 1000, "Shards")->default_str("");
  add_number_flag(app, "--server-threads", command.server_thread_count, 1, 256, "Threads per server");
  add_number_flag(app, "--client-count,--clients", command.client_count, 1, 1000, "Client processes")
      ->default_str("");
  add_number_flag(app, "--seconds", command.seconds, 0.01, 1e7, "Length of the measured interval");
  add_number_flag(app, "--rate", command.rate, 1, 1e8, "Calls per second per server")->default_str("");
  add_number_flag(app, "--chunk-rate", command.chunk_rate, 0, 1e12,
                  "Chunk bytes per second from each server to the next")
      ->default_str("");
  add_account_count_flag(app, command.account_count);
  add_number_flag(app, "--endpoints", command.endpoint_count, 1, 1e6,
                  "Client endpoints in total, at least one per client");
  add_number_flag(app, "--sessions", command.session_count, 1, 1 << 22, "Sessions per endpoint and server");
  app.add_option("--faults", command.faults, kFaultsDescription)->capture_default_str();
  auto* replicated = app.add_flag("--replicated", command.is_replicated, "Give each shard three replicas");
  app.add_flag("--kill-primary", command.kills_primary,
               "Kill the first shard's primary under load, and restart it empty")
      ->needs(replicated);
  add_parsed_flag(app, "--cpus", command.cpus, parse_cpu_list, "CPUs to use, such as 2-5,8");
  app.add_flag("--busy-poll", command.busy_poll, "Pin each process to a CPU of its own and never block");
  app.add_flag("--no-offload", command.disable_offload, "Do not use GSO and GRO");
  app.add_option("--seed", command.seed, "Seed of the workload and of injected faults")
      ->capture_default_str();
  add_credential_flags(app, command.key_file, command.is_insecure);
  app.add_flag("--json", command.print_json, "Print the results as one JSON object");
}

int run_command_line(int argc, char** argv) {
  CLI::App app("A sharded balance service on crpc, with its load generator", "crpc-ledger");
  app.require_subcommand(1);
  app.set_version_flag("--version", "crpc-ledger " CRPC_VERSION);
  app.get_formatter()->column_width(42);
  ServeCommand serve;
  LoadCommand load;
  ClusterCommand cluster;
  const CLI::App* serve_app = add_serve_command(app, serve);
  const CLI::App* load_app = add_load_command(app, load);
  add_cluster_command(app, cluster);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 1;
  }
  block_signals();
  if (serve_app->parsed()) return run_serve(serve);
  if (load_app->parsed()) return run_load(load);
  return run_cluster(cluster);
}

}  // namespace
}  // namespace ledger

int main(int argc, char** argv) try {
  return ledger::run_command_line(argc, argv);
} catch (const std::exception& error) {
  ledger::log_message(error.what());
  return 1;
}
