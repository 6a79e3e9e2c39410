#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <csignal>
#include <cstring>

#include "cluster_commands.h"
#include "commands.h"
#include "crpc/method_id.h"
#include "output.h"

namespace crpc_tool {
namespace {

constexpr const char* kHelpFooter = R"(Examples:
  crpc keygen cluster.key
  crpc ping 127.0.0.1:7400 --key-file cluster.key --count 5
  crpc call 127.0.0.1:7400 1 --service greeter --key-file cluster.key --text hello
  crpc stats 127.0.0.1:7400 --key-file cluster.key --connections
  crpc cluster create --store file:store --service bank --shard 127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403
  crpc cluster status --store file:store --service bank --key-file cluster.key

Exit codes:
  0  success
  1  a call, the store or an operation failed, or the output could not be written
  2  invalid arguments, key, address or file; no call was sent
  3  the outcome is unknown: the handler may have run, or the shard may still change)";

/// Unlike the conversion of CLI11, this reads "010" as 10, not as octal.
crpc::MethodId parse_method_id(std::string_view text) {
  if (text.find('/') != std::string_view::npos)
    return crpc::derive_method_id(text.substr(text.starts_with('/') ? 1 : 0));
  const bool is_hexadecimal = text.starts_with("0x") || text.starts_with("0X");
  const char* end = text.data() + text.size();
  crpc::MethodId method = 0;
  const auto parsed =
      std::from_chars(text.data() + (is_hexadecimal ? 2 : 0), end, method, is_hexadecimal ? 16 : 10);
  if (parsed.ec != std::errc{} || parsed.ptr != end) {
    throw crpc::Error(
        fmt::format("method is {}, but must be an unsigned 64-bit number or package.Service/Method", text));
  }
  return method;
}

/// CLI11 would read a number with a leading zero as octal.
std::string remove_leading_zeros(std::string text) {
  while (text.size() > 1 && text[0] == '0' && text[1] >= '0' && text[1] <= '9') text.erase(0, 1);
  return text;
}

/// An empty value, as from an unset shell variable, would act like a missing option.
std::string check_not_empty(const std::string& text) { return text.empty() ? "the value is empty" : ""; }

/// Returns the option of any command that `argument` names, as in `-k`, `--key-file` or `--key-file=FILE`.
const CLI::Option* find_option(const CLI::App& app, const std::string& argument) {
  if (!argument.starts_with('-')) return nullptr;
  for (const CLI::App* command : app.get_subcommands({})) {
    if (const CLI::Option* option = command->get_option_no_throw(argument.substr(0, argument.find('='))))
      return option;
    if (const CLI::Option* option = find_option(*command, argument)) return option;
  }
  return nullptr;
}

/// Returns the arguments in the reverse order that CLI11 takes. It splits `--name=` into the name and an
/// empty value, because CLI11 would take the next argument as the value.
std::vector<std::string> list_arguments(const CLI::App& app, int argc, char** argv) {
  std::vector<std::string> arguments;
  for (int index = argc - 1; index > 0; --index) {
    std::string argument = argv[index];
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1 &&
        find_option(app, argument) != nullptr) {
      argument.pop_back();
      arguments.emplace_back();
    }
    arguments.push_back(std::move(argument));
  }
  return arguments;
}

/// Throws if an option is directly followed by another instead of its value, as after an unquoted empty shell
/// variable. CLI11 would take the second option as that value.
void check_option_values(const CLI::App& app, const std::vector<std::string>& arguments) {
  for (std::size_t index = 0; index + 1 < arguments.size(); ++index) {
    const std::string& argument = arguments[index];
    const CLI::Option* option = find_option(app, argument);
    if (option != nullptr && option->get_items_expected_min() > 0 &&
        argument.find('=') == std::string::npos && find_option(app, arguments[index + 1]) != nullptr) {
      throw crpc::Error(
          fmt::format("{0} needs a value, but the option {1} follows; write {0}={1} to pass it as the value",
                      option->get_name(), arguments[index + 1]));
    }
  }
}

CLI::App* add_command(CLI::App& app, const std::string& name, const std::string& description,
                      Arguments& arguments) {
  CLI::App* command = app.add_subcommand(name, description);
  command->add_flag("--json", arguments.prints_json, "Print one JSON object per line")->trigger_on_parse();
  return command;
}

void add_connection_options(CLI::App& command, Arguments& arguments) {
  auto* key_file =
      command.add_option("-k,--key-file", arguments.key_path, "The cluster's key file")->type_name("FILE");
  command.add_flag("--insecure", arguments.is_insecure, "Call a server that has no key")->excludes(key_file);
  command.add_option("--timeout-ms", arguments.timeout_ms, "Timeout of each call, connecting included")
      ->transform(remove_leading_zeros)
      ->check(CLI::Range(1, 3'600'000))
      ->capture_default_str();
}

CLI::App* add_client_command(CLI::App& app, const std::string& name, const std::string& description,
                             Arguments& arguments) {
  CLI::App* command = add_command(app, name, description, arguments);
  command->add_option("server", arguments.server, "10.0.0.1:7400, [::1]:7400 or host:7400")->required();
  auto* service =
      command->add_option("--service", arguments.service_name, "The service name that the server must state")
          ->check(check_not_empty)
          ->type_name("NAME");
  command
      ->add_flag("--any-service", arguments.accepts_any_service,
                 "Accept any server; the default of ping and stats")
      ->excludes(service);
  add_connection_options(*command, arguments);
  return command;
}

void add_ping_options(CLI::App& command, Arguments& arguments) {
  command.option_defaults()->always_capture_default();
  command.add_option("-c,--count", arguments.ping_count, "Number of calls; the first includes the handshake")
      ->transform(remove_leading_zeros)
      ->check(CLI::Range(1, 1'000'000'000));
  command.add_option("--interval-ms", arguments.ping_interval_ms, "Delay between calls")
      ->transform(remove_leading_zeros)
      ->check(CLI::Range(0, 3'600'000));
  command.add_option("--bytes", arguments.ping_bytes, "Size of the request, which the server echoes")
      ->transform(remove_leading_zeros)
      ->check(CLI::Range(0, 16 << 20));
}

void add_call_options(CLI::App& command, Arguments& arguments) {
  command
      .add_option_function<std::string>(
          "method", [&arguments](const std::string& text) { arguments.method = parse_method_id(text); },
          "Method id: decimal, or hexadecimal after 0x; or package.Service/Method")
      ->type_name("ID")
      ->required();
  auto* text = command.add_option("--text", arguments.request_text,
                                  "The request as text; the default request is empty");
  auto* hex =
      command.add_option("--hex", arguments.request_hex, "The request as hexadecimal digits")->excludes(text);
  command
      .add_option("-i,--input", arguments.request_path,
                  "Read the request from a file, or - for standard input")
      ->check(check_not_empty)
      ->type_name("FILE")
      ->excludes(text, hex);
  command
      .add_option("-o,--output", arguments.response_path,
                  "Write the exact response to a file instead of printing it escaped")
      ->check(check_not_empty)
      ->type_name("FILE");
}

CLI::App* add_store_command(CLI::App& group, const std::string& name, const std::string& description,
                            Arguments& arguments, ClusterArguments& cluster) {
  CLI::App* command = add_command(group, name, description, arguments);
  const auto add_text = [command](const char* option, std::string& value, const char* type,
                                  const char* help) {
    return command->add_option(option, value, help)->check(check_not_empty)->type_name(type);
  };
  add_text("--store", cluster.store, "STORE", "file:DIRECTORY or etcd:HOST:PORT,...")->required();
  add_text("--service", arguments.service_name, "NAME", "The replicated service")->required();
  add_text("--etcd-ca-file", cluster.etcd.ca_file, "FILE",
           "The authority of etcd's certificates; enables TLS");
  add_text("--etcd-certificate-file", cluster.etcd.certificate_file, "FILE",
           "The client certificate for etcd");
  add_text("--etcd-key-file", cluster.etcd.key_file, "FILE", "Its private key");
  return command;
}

void add_epoch_change_options(CLI::App& command, Arguments& arguments, ClusterArguments& cluster) {
  add_connection_options(command, arguments);
  command.add_option("--shard", cluster.shard_index, "The shard's index")
      ->transform(remove_leading_zeros)
      ->required();
  command.add_option("--wait-seconds", cluster.wait_seconds, "How long to wait for the new primary")
      ->transform(remove_leading_zeros)
      ->capture_default_str();
}

using ClusterCommand = std::pair<CLI::App*, ExitCode (*)(const Arguments&, const ClusterArguments&)>;

std::vector<ClusterCommand> add_cluster_commands(CLI::App& app, Arguments& arguments,
                                                 ClusterArguments& cluster) {
  CLI::App& service =
      *app.add_subcommand("cluster", "Create or inspect a replicated service")->require_subcommand(1);
  CLI::App* create =
      add_store_command(service, "create", "Write the records of a new service", arguments, cluster);
  create
      ->add_option("--shard", cluster.shards,
                   "The three addresses of a shard, the first primary's first; repeat it for each shard")
      ->type_name("A,B,C")
      ->required();
  CLI::App* status =
      add_store_command(service, "status", "Print each replica's role and lag", arguments, cluster);
  add_connection_options(*status, arguments);

  CLI::App& shard =
      *app.add_subcommand("shard", "Change one shard of a replicated service")->require_subcommand(1);
  CLI::App* transfer =
      add_store_command(shard, "transfer", "Make another replica the primary", arguments, cluster);
  add_epoch_change_options(*transfer, arguments, cluster);
  transfer->add_option("--to", cluster.new_address, "The next primary; by default the most current backup")
      ->check(check_not_empty)
      ->type_name("ADDRESS");
  CLI::App* replace =
      add_store_command(shard, "replace", "Move a replica to another address", arguments, cluster);
  replace->add_option("--from", cluster.old_address, "The present address")->type_name("ADDRESS")->required();
  replace->add_option("--to", cluster.new_address, "The new address")->type_name("ADDRESS")->required();
  CLI::App* recover = add_store_command(
      shard, "recover", "Continue a shard that refuses calls from its best copy", arguments, cluster);
  add_epoch_change_options(*recover, arguments, cluster);
  recover
      ->add_option("--accept-loss-after", cluster.accepted_position,
                   "Confirms the recovery; without it, the command states what may be lost and this value")
      ->type_name("EPOCH:INDEX");
  return {{create, run_cluster_create},
          {status, run_cluster_status},
          {transfer, run_shard_transfer},
          {replace, run_shard_replace},
          {recover, run_shard_recover}};
}

int run_command(int argc, char** argv, Arguments& arguments) {
  CLI::App app("Calls and inspects crpc servers, operates replicated services, and creates cluster keys.",
               "crpc");
  app.footer(kHelpFooter)->require_subcommand(0, 1);
  app.set_version_flag("--version", "crpc " CRPC_VERSION);
  CLI::App* ping =
      add_client_command(app, "ping", "Check that a server answers, and measure the latency", arguments);
  add_ping_options(*ping, arguments);
  CLI::App* call = add_client_command(app, "call", "Call a method once and print the response", arguments);
  add_call_options(*call, arguments);
  CLI::App* stats =
      add_client_command(app, "stats", "Print a server's statistics as Prometheus text", arguments);
  CLI::Option* connections = stats->add_flag("--connections", arguments.lists_connections,
                                             "List the connections and what limits each");
  stats->add_flag("--slow-calls", arguments.lists_slow_calls, "List the latest slow calls and their stages")
      ->excludes(connections);
  CLI::App* keygen = add_command(app, "keygen", "Create a key file with mode 0600", arguments);
  keygen->add_option("file", arguments.key_path, "The file to create; it must not exist")->required();
  keygen->add_option("--name", arguments.key_name, "The identity of the key's holders");
  ClusterArguments cluster;
  const std::vector<ClusterCommand> cluster_commands = add_cluster_commands(app, arguments, cluster);

  try {
    app.parse(list_arguments(app, argc, argv));
  } catch (const CLI::Success& help_request) {
    return app.exit(help_request);
  } catch (const CLI::ParseError& error) {
    throw crpc::Error(fmt::format("{}; see --help", error.what()));
  }
  check_option_values(app, {argv + 1, argv + argc});
  if (*ping) return run_ping(arguments);
  if (*call) return run_call(arguments);
  if (*stats) return run_stats(arguments);
  if (*keygen) return run_keygen(arguments);
  for (const auto& [command, run_cluster_command] : cluster_commands) {
    if (*command) return run_cluster_command(arguments, cluster);
  }
  std::fputs(app.help().c_str(), stderr);
  return kInvalidInput;
}

}  // namespace
}  // namespace crpc_tool

int main(int argc, char** argv) {
  // An unwritable output must not replace the exit code, which says whether the call may have run.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  crpc_tool::Arguments arguments;
  try {
    const int exit_code = crpc_tool::run_command(argc, argv, arguments);
    if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return exit_code;
    crpc_tool::print_error(fmt::format("cannot write to standard output: {}", std::strerror(errno)));
    return exit_code == crpc_tool::kSuccess ? crpc_tool::kCallFailed : exit_code;
  } catch (const crpc::replication::StoreWriteError& error) {
    if (arguments.prints_json) crpc_tool::print_json({{"status", "store_error"}, {"error", error.what()}});
    crpc_tool::print_error(crpc_tool::escape_line(error.what()) + "; the record may still change");
    return crpc_tool::kOutcomeUnknown;
  } catch (const crpc::Error& error) {
    const bool is_store_error = dynamic_cast<const crpc::replication::StoreError*>(&error) != nullptr;
    if (arguments.prints_json)
      crpc_tool::print_json(
          {{"status", is_store_error ? "store_error" : "invalid_input"}, {"error", error.what()}});
    crpc_tool::print_error(crpc_tool::escape_line(error.what()));
    return is_store_error ? crpc_tool::kCallFailed : crpc_tool::kInvalidInput;
  } catch (const std::exception& error) {
    crpc_tool::print_error(crpc_tool::escape_line(error.what()));
    return crpc_tool::kCallFailed;
  }
}
