#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "relay/relay.h"

namespace chaos {
namespace {

constexpr const char* kCommandHelp =
    "Commands on standard input, one at a time: 'partition LINK TO_SERVER TO_CLIENT' (1 drops),\n"
    "'disconnect LINK', 'rebind LINK', 'mtu BYTES', 'forward SERVER_IP' and 'status'. The reply to each is "
    "the\n"
    "CLOCK_MONOTONIC time of the latest request that has a response. At the end of input the relay prints "
    "its\n"
    "findings as JSON and exits.";

/// Returns false at the end of input.
bool execute_command(Relay& relay, const AuditContext& context) {
  std::string line;
  if (!std::getline(std::cin, line)) return false;
  std::string name;
  std::string argument;
  bool drops_to_server = false;
  bool drops_to_client = false;
  std::istringstream(line) >> name >> argument >> drops_to_server >> drops_to_client;
  if (name == "partition") {
    relay.set_partition(std::stoul(argument), drops_to_server, drops_to_client);
  } else if (name == "disconnect") {
    relay.disconnect_clients(std::stoul(argument));
  } else if (name == "rebind") {
    relay.rebind_clients(std::stoul(argument));
  } else if (name == "mtu") {
    relay.set_mtu(std::stoul(argument));
  } else if (name == "forward") {
    relay.set_server_ip(argument);
  } else if (name != "status") {
    throw std::runtime_error(fmt::format("unknown command '{}'", line));
  }
  std::cout << context.last_confirmed_request_time.time_since_epoch().count() << std::endl;
  return true;
}

int run_command_line(int argc, char** argv) {
  CLI::App app("Forwards and audits the datagrams between one server and its clients");
  RelayOptions options;
  AuditContext context;
  std::string events_path;
  app.footer(kCommandHelp);
  app.add_option("--server-ip", options.server_ip, "Address of the server")
      ->required()
      ->check(CLI::ValidIPV4);
  app.add_option("--port", options.port, "Port of each link")->required();
  app.add_option("--server-port", options.server_port, "Port of the server; default --port");
  app.add_option("--link-ips", options.link_ips, "One address per client")->required()->check(CLI::ValidIPV4);
  app.add_option("--key-log-file", context.key_log_path,
                 "The CRPC_KEY_LOG_FILE of a crpc-ledger server; without it, nothing is audited");
  app.add_option("--events", events_path, "Output file of requests and responses")->required();
  app.add_option("--slots", context.max_slots, "The clients' slots per session");
  app.add_option("--credits", context.max_credits, "The clients' credits per session");
  app.add_option("--seed", options.seed, "Seed of the late copies");
  CLI11_PARSE(app, argc, argv);

  options.audits_datagrams = !context.key_log_path.empty();
  std::ofstream events_file(events_path, std::ios::binary);
  Relay relay(options, context);
  bool is_running = true;
  relay.watch_descriptor(STDIN_FILENO, [&] { is_running = execute_command(relay, context); });
  while (is_running) {
    relay.run_once();
    if (is_running && context.events.size() < 4096) continue;
    events_file.write(reinterpret_cast<const char*>(context.events.data()),
                      context.events.size() * sizeof(WireEvent));
    if (!events_file.flush()) throw fmt::system_error(errno, "cannot write '{}'", events_path);
    context.events.clear();
  }
  std::cout << nlohmann::json{{"findings", context.findings},
                              {"incarnation_first_seen_ns", context.incarnation_first_seen_ns}}
            << '\n';
  return 0;
}

}  // namespace
}  // namespace chaos

int main(int argc, char** argv) try {
  return chaos::run_command_line(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "chaos-relay: {}\n", error.what());
  return 2;
}
