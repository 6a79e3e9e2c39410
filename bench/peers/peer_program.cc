#include "peer_program.h"

#include <atomic>
#include <csignal>
#include <nlohmann/json.hpp>

#include "workload/flags.h"
#include "workload/process.h"

namespace bench {
namespace {

std::atomic<bool> has_stop_signal = false;

}  // namespace

void print_listening(std::string_view address) {
  fmt::print("listening on {}\n", address);
  std::fflush(stdout);
}

bool is_stop_requested() { return has_stop_signal.load(std::memory_order_relaxed); }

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
    const nlohmann::json result = run_load_threads(load_options, program.create_client);
    fmt::print("{}\n", result.dump());
    return result["wrong_responses"] == 0 ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

}  // namespace bench
