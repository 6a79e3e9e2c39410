#include "peer_program.h"

#include <atomic>
#include <csignal>
#include <nlohmann/json.hpp>

#include "workload/flags.h"
#include "workload/process.h"

namespace bench {
namespace {

std::atomic<bool> has_stop_signal = false;

/// Returns the exit status.
int print_result(const nlohmann::json& result) {
  fmt::print("{}\n", result.dump());
  return result["wrong_responses"] == 0 ? 0 : 1;
}

}  // namespace

void print_listening(std::string_view address) {
  fmt::print("listening on {}\n", address);
  std::fflush(stdout);
}

bool is_stop_requested() { return has_stop_signal.load(std::memory_order_relaxed); }

int run_replicated_peer_program(
    const std::string& description,
    const std::function<nlohmann::json(const ledger::LoadOptions&, const std::vector<std::string>&)>&
        run_load,
    int argc, char** argv) {
  CLI::App app(description);
  app.require_subcommand(1);
  ledger::LoadOptions options;
  CLI::App& load = *app.add_subcommand("load", "Issue and verify calls, then print the results as JSON");
  ledger::add_load_flags(load, options);
  load.get_option("--servers")->description("The addresses of all replicas");
  try {
    CLI11_PARSE(app, argc, argv);
    std::signal(SIGPIPE, SIG_IGN);
    ledger::finalize_options(options);
    if (options.bulk_depth > 0 || options.bulk_rate > 0)
      throw crpc::Error("this system has no bulk calls: omit the --bulk flags");
    const std::vector<std::string> replicas = options.servers;
    options.servers.resize(1);  // The replicas are one shard.
    return print_result(run_load(options, replicas));
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

int run_peer_program(const PeerProgram& program, int argc, char** argv) {
  CLI::App app(program.description);
  app.require_subcommand(1);

  ServeOptions serve_options;
  CLI::App& serve = *app.add_subcommand("serve", "Serve until SIGTERM or SIGINT");
  serve.add_option("--listen", serve_options.listen_address, "IP:PORT; port 0 selects a free port")
      ->required();
  ledger::add_account_count_flag(serve, serve_options.account_count);
  ledger::add_process_flags(serve, serve_options.process);

  ledger::LoadOptions load_options;
  CLI::App& load = *app.add_subcommand("load", "Issue and verify calls, then print the results as JSON");
  ledger::add_load_flags(load, load_options);
  for (CLI::Option* flag : {serve.get_option("--busy-poll"), load.get_option("--busy-poll"),
                            load.get_option("--json"), load.get_option("--quiet")}) {
    flag->description("Always on");
  }
  if (program.add_flags) program.add_flags(serve, load);

  try {
    CLI11_PARSE(app, argc, argv);
    ledger::raise_file_limit();
    if (serve.parsed()) {
      for (const int number : {SIGTERM, SIGINT}) std::signal(number, [](int) { has_stop_signal = true; });
      program.run_server(serve_options);
      return 0;
    }
    ledger::finalize_options(load_options);
    return print_result(run_load_threads(load_options, program.create_client));
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

}  // namespace bench
