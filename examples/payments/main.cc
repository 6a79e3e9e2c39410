// Runs one process of the payments example: a replica of a shard, a gateway, or a client of either.
#include <crpc/replication/etcd_store.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <csignal>
#include <iostream>
#include <syncstream>

#include "frontend.h"
#include "gateway.h"
#include "import.h"
#include "shard.h"

namespace payments {
namespace {

struct Arguments {
  std::string address;
  std::string key_path;
  std::string faults;
  std::string service = "payments";
  std::string store;
  crpc::replication::EtcdOptions etcd;
  std::string data_directory;
  std::string seeds;
  std::string shard_key_path;
  ImportOptions import;
};

/// The interceptor: prints an audit record when a call with a traceparent arrives, and when it is answered.
/// A primary that crashes prints only the first, although its successor may commit the call.
void audit_call(crpc::ServerCall& call) {
  const auto traceparent = call.get_metadata().find("traceparent");
  if (!traceparent || traceparent->find_first_not_of("0123456789abcdef-") != std::string_view::npos) return;
  std::osyncstream(std::cout) << *traceparent << ' ' << call.get_identity() << " received" << std::endl;
  call.add_reply_observer([identity = call.get_identity(),
                           trace = std::string(*traceparent)](const crpc::CallResult& answer) {
    std::osyncstream(std::cout) << trace << ' ' << identity << ' ' << to_string(answer.status) << std::endl;
  });
}

/// Prints the audit record that shows a transfer to be committed. It can be repeated.
void audit_debit(const TransferRequest& transfer) {
  std::osyncstream(std::cout) << "debited " << transfer.transfer_id() << ' ' << transfer.source_account()
                              << ' ' << transfer.destination_account() << ' ' << transfer.amount()
                              << std::endl;
}

crpc::ServerOptions make_server_options(const Arguments& arguments, std::string_view service_name) {
  return {.listen = arguments.address,
          .credentials = crpc::Credentials::load_file(arguments.key_path),
          .faults = crpc::FaultOptions::parse(arguments.faults),
          .interceptor = audit_call,
          .service_name = service_name};
}

crpc::ClientOptions make_client_options(const Arguments& arguments, const std::string& key_path) {
  return {.credentials = crpc::Credentials::load_file(key_path),
          .faults = crpc::FaultOptions::parse(arguments.faults)};
}

void flush_output() {
  if (!std::cout.flush()) throw crpc::Error("cannot write to standard output");
}

/// Call this before any thread starts, so that all threads inherit the mask.
sigset_t block_exit_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

/// `server` is a Server or a Replica.
void drain_after_signal(auto& server, const sigset_t& signals) {
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  if (!server.drain(std::chrono::seconds(5))) std::cerr << "exiting before the drain has finished\n";
}

void run_shard(const Arguments& arguments) {
  const sigset_t signals = block_exit_signals();
  Shard shard({.server = make_server_options(arguments, arguments.service),
               .store = crpc::replication::open_store(arguments.store, arguments.etcd),
               .data_directory = arguments.data_directory,
               .operator_identities = {"operator"}});
  drain_after_signal(shard.replica, signals);
}

void run_gateway(const Arguments& arguments) {
  const sigset_t signals = block_exit_signals();
  std::optional<Gateway> gateway;  // First, so that it is destroyed after the threads that run it have ended.
  crpc::Client client(make_client_options(arguments, arguments.shard_key_path));
  crpc::Server server(make_server_options(arguments, kGatewayServiceName));
  gateway.emplace(server, crpc::replication::ShardedSession(client, arguments.seeds, arguments.service),
                  audit_debit);
  server.start();
  drain_after_signal(server, signals);
}

/// Unlike operator>>, this rejects "2.50", and "-1" for an unsigned type.
template <class Integer>
Integer read_integer(std::istream& fields, const std::string& name) {
  std::string text;
  fields >> text;
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || *end != '\0')
    throw crpc::Error(name + " is '" + text + "'; expected an integer in the range of its type");
  return value;
}

void run_frontend(const Arguments& arguments) {
  crpc::Client client(make_client_options(arguments, arguments.key_path));
  const crpc::Session session = crpc::make_retrying_session(client.open_session(
      crpc::replication::resolve_seeds(arguments.address), {.service_name = kGatewayServiceName}));
  for (std::string line; std::getline(std::cin >> std::ws, line);) {
    std::istringstream fields(line);
    TransferRequest transfer;
    transfer.set_transfer_id(read_integer<std::uint64_t>(fields, "transfer_id"));
    transfer.set_source_account(read_integer<std::uint32_t>(fields, "source_account"));
    transfer.set_destination_account(read_integer<std::uint32_t>(fields, "destination_account"));
    transfer.set_amount(read_integer<std::int32_t>(fields, "amount"));
    std::string traceparent;
    if (!(fields >> traceparent) || !(fields >> std::ws).eof())
      throw crpc::Error("expected TRANSFER_ID SOURCE DESTINATION AMOUNT TRACEPARENT, but read: " + line);
    const auto result = crpc::sync_wait(complete_transfer(session, transfer, traceparent));
    std::cout << transfer.transfer_id() << ' ' << to_string(result.execution) << ' '
              << (result.error_code != 0 ? ErrorCode_Name(result.error_code) : to_string(result.status))
              << '\n';
    flush_output();
  }
}

/// Without journals, the initial state is empty.
void run_import(const Arguments& arguments) {
  const std::vector<Step> steps =
      arguments.import.journal_paths.empty() ? std::vector<Step>() : merge_journals(arguments.import);
  crpc::Client client(make_client_options(arguments, arguments.key_path));
  initialize_shards({client, arguments.address, arguments.service}, steps);
}

void run_analytics(const Arguments& arguments) {
  crpc::Client client(make_client_options(arguments, arguments.key_path));
  const crpc::replication::ShardedSession shards(client, arguments.address, arguments.service);
  for (std::uint32_t index = 0; index < shards.get_shard_count(); ++index) {
    const auto total =
        ShardClient(shards.get_shard(index)).get_total_blocking({}, {.timeout = std::chrono::seconds(30)});
    if (!total.is_ok())
      throw crpc::Error("shard " + std::to_string(index) + " failed: " + total.error_message);
    std::cout << "shard " << index << ": " << total.get_response().amount() << '\n';
  }
  flush_output();
}

}  // namespace
}  // namespace payments

int main(int argc, char** argv) {
  // A write to a broken pipe, or beyond the file size limit, then fails and does not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  payments::Arguments arguments;
  CLI::App app("One process of the payments example.");
  app.require_subcommand(1);
  const auto add_role = [&](const char* name, const char* description,
                            void (*run_role)(const payments::Arguments&)) {
    CLI::App* role =
        app.add_subcommand(name, description)->callback([&arguments, run_role] { run_role(arguments); });
    role->add_option("address", arguments.address, "The address to serve, or the addresses to call")
        ->required();
    role->add_option("--key-file", arguments.key_path, "The keys to accept or to call with")->required();
    role->add_option("--service", arguments.service, "The shards' service")->capture_default_str();
    role->add_option("--faults", arguments.faults, "Injected faults, such as loss=0.05");
    return role;
  };
  CLI::App* shard = add_role("shard", "Run one replica of a shard", payments::run_shard);
  shard->add_option("--store", arguments.store, "file:DIRECTORY or etcd:HOST:PORT,...")->required();
  shard->add_option("--etcd-ca-file", arguments.etcd.ca_file,
                    "The authority of etcd's certificates; enables TLS");
  shard->add_option("--etcd-certificate-file", arguments.etcd.certificate_file,
                    "The client certificate for etcd");
  shard->add_option("--etcd-key-file", arguments.etcd.key_file, "The private key of that certificate");
  shard->add_option("--data-directory", arguments.data_directory)
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
  CLI::App* gateway = add_role("gateway", "Transfer funds between shards", payments::run_gateway);
  gateway->add_option("--shard-key-file", arguments.shard_key_path)->required();
  gateway->add_option("--cluster", arguments.seeds, "The addresses of any replicas")->required();
  add_role("frontend", "Submit the transfers on standard input to a gateway", payments::run_frontend);
  add_role("analytics", "Print each shard's total", payments::run_analytics);
  add_role("initialize", "Start a new service with balances of zero", payments::run_import);
  CLI::App* import =
      add_role("import", "Start a new service from the journals of an earlier release", payments::run_import);
  import->add_option("--journals", arguments.import.journal_paths, "That of each shard, by index")
      ->required();
  import->add_option("--receipt-directory", arguments.import.receipt_directory, "That of the last gateway");
  import->add_flag("--assume-current", arguments.import.assumes_current,
                   "Confirm that no file is an old copy");
  import->add_flag("--assume-complete", arguments.import.assumes_complete,
                   "Accept journals that nothing proves complete");
  import->add_flag("--accept-loss", arguments.import.accepts_loss, "Accept journals that lack steps");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
