// Runs one process of the payments example: a shard, the gateway, the frontend or the analytics client.
#include <CLI/CLI.hpp>
#include <charconv>
#include <csignal>
#include <iostream>
#include <syncstream>

#include "frontend.h"
#include "gateway.h"
#include "shard.h"

namespace payments {
namespace {

struct Arguments {
  std::string key_path;
  std::string faults;
  std::string address;
  std::string journal_path;
  std::string shard_key_path;
  std::vector<std::string> shard_addresses;
};

/// The interceptor: prints an audit record when a call with a traceparent is answered.
void audit_call(crpc::ServerCall& call) {
  const auto traceparent = call.get_metadata().find("traceparent");
  if (!traceparent || traceparent->find_first_not_of("0123456789abcdef-") != std::string_view::npos) return;
  call.add_reply_observer([identity = call.get_identity(),
                           trace = std::string(*traceparent)](const crpc::CallResult& answer) {
    std::osyncstream(std::cout) << trace << ' ' << identity << ' ' << to_string(answer.status) << std::endl;
  });
}

crpc::ServerOptions make_server_options(const Arguments& arguments) {
  return {.listen = arguments.address,
          .credentials = crpc::Credentials::load_file(arguments.key_path),
          .faults = crpc::FaultOptions::parse(arguments.faults),
          .interceptor = audit_call};
}

crpc::ClientOptions make_client_options(const Arguments& arguments, const std::string& key_path) {
  return {.credentials = crpc::Credentials::load_file(key_path),
          .faults = crpc::FaultOptions::parse(arguments.faults)};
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

void serve_until_signal(crpc::Server& server, const sigset_t& signals) {
  server.start();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  if (!server.drain(std::chrono::seconds(5))) std::cerr << "exiting with unanswered calls\n";
}

// A service is declared first, so that it is destroyed after the threads that run it have ended.
void run_shard(const Arguments& arguments) {
  const sigset_t signals = block_exit_signals();
  std::optional<Shard> shard;
  crpc::Server server(make_server_options(arguments));
  shard.emplace(server, arguments.journal_path);
  serve_until_signal(server, signals);
}

void run_gateway(const Arguments& arguments) {
  const sigset_t signals = block_exit_signals();
  std::optional<Gateway> gateway;
  crpc::Client client(make_client_options(arguments, arguments.shard_key_path));
  crpc::Server server(make_server_options(arguments));
  gateway.emplace(server, client, arguments.shard_addresses);
  serve_until_signal(server, signals);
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
  const crpc::Session session = crpc::make_retrying_session(client.open_session(arguments.address));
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
              << std::endl;
  }
}

/// Reads a shard's total, and shows that its key cannot debit.
void run_analytics(const Arguments& arguments) {
  crpc::Client client(make_client_options(arguments, arguments.key_path));
  const ShardClient shard(client.open_session(arguments.address));
  const crpc::CallOptions options{.timeout = std::chrono::seconds(30)};
  const auto total = shard.get_total_blocking({}, options);
  if (!total.is_ok()) throw crpc::Error(total.error_message);
  const auto debit = shard.debit_account_blocking({}, options);
  std::cout << "total: " << total.get_response().amount() << "\ndebit: " << to_string(debit.status) << ", "
            << to_string(debit.execution) << '\n';
}

}  // namespace
}  // namespace payments

int main(int argc, char** argv) {
  payments::Arguments arguments;
  CLI::App app("One process of the payments example.");
  app.require_subcommand(1);
  const auto add_role = [&](const char* name, const char* description,
                            void (*run_role)(const payments::Arguments&)) {
    CLI::App* role =
        app.add_subcommand(name, description)->callback([&arguments, run_role] { run_role(arguments); });
    role->add_option("address", arguments.address, "The address to serve or to call")->required();
    role->add_option("--key-file", arguments.key_path, "The keys to accept or to call with")->required();
    role->add_option("--faults", arguments.faults, "Injected faults, such as loss=0.05");
    return role;
  };
  add_role("shard", "Hold balances", payments::run_shard)
      ->add_option("--journal", arguments.journal_path)
      ->required();
  CLI::App* gateway = add_role("gateway", "Transfer funds between shards", payments::run_gateway);
  gateway->add_option("--shard-key-file", arguments.shard_key_path)->required();
  gateway->add_option("--shards", arguments.shard_addresses)->required();
  add_role("frontend", "Submit the transfers on standard input to the gateway", payments::run_frontend);
  add_role("analytics", "Read a shard's total", payments::run_analytics);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const crpc::Error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
