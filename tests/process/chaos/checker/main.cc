#include <CLI/CLI.hpp>

#include "checker/api_check.h"
#include "checker/cluster_check.h"
#include "checker/fleet_check.h"
#include "checker/shard_check.h"

namespace chaos {
namespace {

int run_command_line(int argc, char** argv) {
  CLI::App app("Checks the records of processes against the guarantees of crpc");
  app.footer("Prints its findings as JSON. Exit code: 0 without violations, 1 with, 2 for unreadable input.");
  app.require_subcommand(1);
  app.option_defaults()->required();
  Findings findings;
  Path directory;
  Path output_path;
  Path exclusions_path;
  std::vector<Path> client_paths;
  std::vector<Path> server_paths;
  std::vector<Path> log_paths;
  std::string address;
  std::size_t max_bytes = 50'000;

  CLI::App* command = app.add_subcommand("check", "Check the whole record of a ledger cluster");
  command->add_option("directory", directory, "The record")->check(CLI::ExistingDirectory);
  command->callback([&] { findings = check_cluster_record(directory); });

  command = app.add_subcommand("check-shards", "Check the record of replicated shards");
  command->add_option("directory", directory, "The record")->check(CLI::ExistingDirectory);
  command->callback([&] { findings = check_shard_record(directory); });

  command = app.add_subcommand("check-api", "Check the record of an API cluster");
  command->add_option("directory", directory, "The record")->check(CLI::ExistingDirectory);
  command->callback([&] { findings = check_api_record(directory); });

  command =
      app.add_subcommand("summarize-client", "Distributed step 1: check and reduce one client's record");
  command->add_option("directory", directory, "Output of recorded_client.py")->check(CLI::ExistingDirectory);
  command->add_option("--max-bytes", max_bytes, "Size limit of the summary")
      ->required(false)
      ->capture_default_str();
  command->add_option("--output", output_path, "The client summary");
  command->callback([&] { findings = summarize_client(directory, max_bytes, output_path); });

  command = app.add_subcommand("collect-exclusions", "Distributed step 2: list the calls of unknown outcome");
  command->add_option("--clients", client_paths, "All client summaries");
  command->add_option("--output", output_path, "The exclusions file");
  command->callback([&] { findings = collect_exclusions(client_paths, output_path); });

  command = app.add_subcommand("summarize-server", "Distributed step 3: check and reduce one server's logs");
  command->add_option("logs", log_paths, "The execution logs of all incarnations of the server");
  command->add_option("--address", address, "The server as the clients' --servers spells it");
  command->add_option("--exclusions", exclusions_path, "The exclusions file");
  command->add_option("--output", output_path, "The server summary");
  command->callback([&] { findings = summarize_server(address, log_paths, exclusions_path, output_path); });

  command = app.add_subcommand("merge", "Distributed step 4: compare the clients' and servers' summaries");
  command->add_option("--clients", client_paths, "All client summaries");
  command->add_option("--servers", server_paths, "All server summaries");
  command->callback([&] { findings = merge_summaries(client_paths, server_paths); });

  CLI11_PARSE(app, argc, argv);
  fmt::print("{}\n", nlohmann::json(findings).dump());
  return findings.violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace chaos

int main(int argc, char** argv) try {
  return chaos::run_command_line(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "chaos-checker: {}\n", error.what());
  return 2;
}
