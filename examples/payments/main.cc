// Runs one process of the payments example: a shard, the gateway, or a client of either.
#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <csignal>
#include <iostream>
#include <syncstream>

#include "frontend.h"
#include "gateway.h"
#include "log.h"
#include "shard.h"

namespace payments {
namespace {

struct Arguments {
  std::string key_path;
  std::string faults;
  std::string address;
  std::string journal_path;
  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 0;
  std::string primary_address;
  std::string standby_address;
  bool force_primary = false;
  bool accepts_journals = false;
  std::string gateway_address;
  std::string shard_key_path;
  std::string receipt_directory;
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

crpc::ServerOptions make_server_options(const Arguments& arguments, const std::string& service_name) {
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

/// Keeps a journal or a socket from getting the number of a closed standard descriptor, and with it the
/// output. A write to a closed descriptor or a broken pipe, or beyond the file size limit, then fails, and
/// does not end the process.
bool protect_standard_descriptors() {
  int descriptor = 0;
  do {
    descriptor = open("/dev/null", O_RDONLY);
  } while (descriptor >= 0 && descriptor <= STDERR_FILENO);
  return close(descriptor) == 0 && std::signal(SIGPIPE, SIG_IGN) != SIG_ERR &&
         std::signal(SIGXFSZ, SIG_IGN) != SIG_ERR;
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

void serve_until_signal(crpc::Server& server, const sigset_t& signals) {
  server.start();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  if (!server.drain(std::chrono::seconds(5))) log_message("exiting with unanswered calls");
}

// A service is declared first, so that it is destroyed after the threads that run it have ended.
void run_shard(const Arguments& arguments) {
  const sigset_t signals = block_exit_signals();
  ShardOptions options{.journal_path = arguments.journal_path,
                       .shard_index = arguments.shard_index,
                       .shard_count = arguments.shard_count,
                       .force_primary = arguments.force_primary};
  if (!arguments.primary_address.empty()) options.primary = crpc::Address::resolve(arguments.primary_address);
  if (!arguments.standby_address.empty()) options.standby = crpc::Address::resolve(arguments.standby_address);
  std::optional<Shard> shard;
  crpc::Client client(make_client_options(arguments, arguments.key_path));
  crpc::Server server(make_server_options(arguments, get_shard_service_name(arguments.shard_index)));
  shard.emplace(server, client, options);
  serve_until_signal(server, signals);
}

void run_gateway(const Arguments& arguments) {
  const sigset_t signals = block_exit_signals();
  std::vector<crpc::Address> shard_addresses(arguments.shard_addresses.size());
  std::ranges::transform(arguments.shard_addresses, shard_addresses.begin(), crpc::Address::resolve);
  std::optional<Gateway> gateway;
  crpc::Client client(make_client_options(arguments, arguments.shard_key_path));
  crpc::Server server(make_server_options(arguments, kGatewayServiceName));
  gateway.emplace(
      server, client, shard_addresses,
      arguments.receipt_directory.empty() ? "receipts-" + arguments.address : arguments.receipt_directory,
      arguments.accepts_journals);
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
  const crpc::Session session = crpc::make_retrying_session(
      client.open_session(arguments.address, {.service_name = kGatewayServiceName}));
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

/// Promotes a standby and points the gateway at it. It may be repeated after an error.
void run_promotion(const Arguments& arguments) {
  crpc::Client client(make_client_options(arguments, arguments.key_path));
  const crpc::CallOptions options{.timeout = std::chrono::seconds(30)};
  const crpc::Session standby =
      client.open_session(arguments.address, {.service_name = get_shard_service_name(arguments.shard_index)});
  // An unanswered promotion keeps the primary from continuing alone, so none begins for a dead standby.
  const auto token = ShardClient(standby).get_promotion_token_blocking({}, options);
  // A standby of the first release has no tokens, and ignores the gateway's receipt.
  if (token.status == crpc::Status::kUnknownMethod)
    throw crpc::Error(
        "nothing is promoted, because the standby cannot check that it has all confirmed transfers; "
        "upgrade it, and restart the primary, or the process with the newest journal with --force-primary");
  if (!token.is_ok())
    throw crpc::Error("nothing is promoted, because the standby failed: " + token.error_message);

  ShardAddress request;
  request.set_shard_index(arguments.shard_index);
  request.set_address(arguments.address);
  const GatewayClient gateway(
      client.open_session(arguments.gateway_address, {.service_name = kGatewayServiceName}));
  const auto receipt = gateway.get_latest_receipt_blocking(request, options);
  if (!receipt.is_ok())
    throw crpc::Error("nothing is promoted, because the gateway failed: " + receipt.error_message);

  Receipt standby_request = receipt.get_response();
  standby_request.set_promotion_token(token.get_response().promotion_token());
  const auto result = ShardClient(standby).promote_standby_blocking(standby_request, options);
  if (result.execution == crpc::Execution::kUnknown)
    throw crpc::Error("the standby may be promoted; repeat this command: " + result.error_message);
  if (result.is_ok()) {
    const auto move = gateway.move_shard_blocking(request, options);
    if (!move.is_ok())
      throw crpc::Error("the standby is promoted, but the gateway failed: " + move.error_message);
  }

  Promotion promotion;
  promotion.set_shard_index(arguments.shard_index);
  promotion.set_promotion_id(receipt.get_response().promotion_id());
  // If this fails, the promotion stays pending, which loses nothing.
  std::ignore = gateway.finish_promotion_blocking(promotion, options);
  if (!result.is_ok()) throw crpc::Error(result.error_message);
}

/// Reads a shard's total, and shows that its key cannot debit.
void run_analytics(const Arguments& arguments) {
  crpc::Client client(make_client_options(arguments, arguments.key_path));
  // The attempts outlast ShardOptions::start_delay, and the gateway's first call after it.
  const ShardClient shard(crpc::make_retrying_session(
      client.open_session(arguments.address, crpc::kUnnamedSession), {.max_attempts = 16}));
  const crpc::CallOptions options{.timeout = std::chrono::seconds(30)};
  const auto total = shard.get_total_blocking({}, options);
  if (!total.is_ok()) throw crpc::Error(total.error_message);
  const auto debit = shard.debit_account_blocking({}, options);
  std::cout << "total: " << total.get_response().amount() << "\ndebit: " << to_string(debit.status) << ", "
            << to_string(debit.execution) << '\n';
  flush_output();
}

}  // namespace
}  // namespace payments

int main(int argc, char** argv) {
  if (!payments::protect_standard_descriptors()) {
    payments::log_message("cannot open /dev/null");
    return 1;
  }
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
  CLI::App* shard = add_role("shard", "Hold balances", payments::run_shard);
  shard->add_option("--index", arguments.shard_index, "The position in the gateway's --shards")->required();
  shard->add_option("--shard-count", arguments.shard_count,
                    "The number of shards; required once for a journal of the first release");
  shard->add_option("--journal", arguments.journal_path)->required();
  CLI::Option* standby_of =
      shard->add_option("--standby-of", arguments.primary_address, "The address of the primary");
  shard->add_option("--replicate-to", arguments.standby_address, "The address of this primary's standby")
      ->excludes(standby_of);
  shard
      ->add_flag("--force-primary", arguments.force_primary,
                 "Serve this journal, although it may lack confirmed transfers")
      ->excludes(standby_of);
  CLI::App* gateway = add_role("gateway", "Transfer funds between shards", payments::run_gateway);
  gateway->add_option("--shard-key-file", arguments.shard_key_path)->required();
  gateway->add_option("--shards", arguments.shard_addresses)->required();
  gateway->add_option("--receipt-directory", arguments.receipt_directory,
                      "Holds each shard's latest receipt; receipts-ADDRESS by default");
  gateway->add_flag("--accept-journals", arguments.accepts_journals,
                    "Use shards without a stored receipt if their journals match each other");
  add_role("frontend", "Submit the transfers on standard input to the gateway", payments::run_frontend);
  CLI::App* promote = add_role("promote", "Make a standby the primary", payments::run_promotion);
  promote->add_option("--index", arguments.shard_index)->required();
  promote->add_option("--gateway", arguments.gateway_address)->required();
  add_role("analytics", "Read a shard's total", payments::run_analytics);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    payments::log_message(error.what());
    return 1;
  }
}
