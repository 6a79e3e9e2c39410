#include "benchmarks.h"
#include "workload/flags.h"
#include "workload/process.h"

int main(int argc, char** argv) try {
  api_bench::Settings settings{.cpus = ledger::list_allowed_cpus()};
  CLI::App app(
      "Times each public call path of crpc on loopback, with encryption, and verifies every response.\n"
      "A case is named CLIENT/STYLE/HANDLER/MODE/DEPTH/BYTES.");
  app.fallthrough();
  ledger::add_parsed_flag(app, "--cpus", settings.cpus, ledger::parse_cpu_list,
                          "CPUs to pin threads to, such as 2-7");
  ledger::add_duration_flag<std::ratio<1>>(app, "--seconds", settings.duration, 0.01, 3600,
                                           "Duration of each case");
  app.add_option("--filter", settings.filter, "Run the cases whose name matches this regular expression");
  app.add_flag("--retrying", settings.uses_retrying_sessions, "Use retrying sessions, also in fan-out");

  CLI::App& fan_out = *app.add_subcommand("fan-out", "Open-loop calls through one Client to many servers");
  ledger::add_number_flag(fan_out, "--servers", settings.server_count, 1, 4096, "Server endpoints");
  ledger::add_number_flag(fan_out, "--sessions", settings.sessions_per_server, 1, 4096,
                          "Sessions per server");
  ledger::add_number_flag(fan_out, "--max-request-bytes", settings.max_request_bytes,
                          api_bench::kMinRequestBytes, 65536, "Sizes are uniform from 32 bytes to this");
  ledger::add_number_flag(fan_out, "--rate", settings.calls_per_second, 1, 1e8, "Calls per second in total");
  ledger::add_number_flag(fan_out, "--loss", settings.loss, 0, 0.5,
                          "Share of lost datagrams in each direction");
  ledger::add_duration_flag<std::milli>(fan_out, "--timeout-ms", settings.timeout, 0.1, 1e6,
                                        "Timeout of a call");
  fan_out.add_flag("--busy-poll-producers", settings.producers_busy_poll,
                   "Submit each call at its arrival time, instead of sleeping between batches");
  ledger::add_number_flag(fan_out, "--producer-threads", settings.producer_thread_count, 1, 256,
                          "Threads that submit calls");
  ledger::add_number_flag(fan_out, "--client-threads", settings.client_thread_count, 1, 256,
                          "Endpoint threads of the Client");
  ledger::add_number_flag(fan_out, "--server-threads", settings.server_thread_count, 1, 256,
                          "Threads that run the servers");

  CLI::App& burst_loop = *app.add_subcommand("burst-loop", "A loop that awaits all calls of each burst");
  ledger::add_number_flag(burst_loop, "--servers", settings.burst_server_count, 1, 4096, "Servers or shards");
  ledger::add_number_flag(burst_loop, "--calls", settings.burst_call_count, 1, 65536, "Calls of a burst");
  ledger::add_number_flag(burst_loop, "--request-bytes", settings.max_request_bytes, 1, 65536,
                          "Size of each request and response");
  ledger::add_enum_flag(burst_loop, "--handler", settings.handler_kind,
                        {{"inline", api_bench::HandlerKind::kInline},
                         {"deferred", api_bench::HandlerKind::kDeferred},
                         {"worker", api_bench::HandlerKind::kWorker},
                         {"replicated", api_bench::HandlerKind::kReplicated}},
                        "How the servers answer; deferred handlers take 100 us");
  ledger::add_duration_flag<std::micro>(burst_loop, "--delay-us", settings.path_delay, 0, 1e5,
                                        "Added to the client's round trips");
  ledger::add_number_flag(burst_loop, "--loss", settings.loss, 0, 0.5,
                          "Share of lost datagrams in each direction");

  CLI::App& promotion =
      *app.add_subcommand("promotion", "Open-loop calls through the promotion of a standby");
  ledger::add_number_flag(promotion, "--sessions", settings.sessions_per_server, 1, 4096,
                          "Retrying sessions");
  ledger::add_number_flag(promotion, "--rate", settings.calls_per_second, 1, 1e7,
                          "Calls per second in total");
  ledger::add_number_flag(promotion, "--loss", settings.loss, 0, 0.5,
                          "Share of lost datagrams in each direction");

  CLI::App& dead_backend =
      *app.add_subcommand("dead-backend", "Open-loop calls through a gateway with a backend that stops");
  ledger::add_number_flag(dead_backend, "--rate", settings.calls_per_second, 1000, 1e7,
                          "Calls per second in total");
  CLI11_PARSE(app, argc, argv);

  if (burst_loop) return api_bench::run_burst_loop_benchmark(settings) ? 0 : 1;
  if (dead_backend) return api_bench::run_dead_backend_benchmark(settings) ? 0 : 1;
  if (promotion) return api_bench::run_promotion_benchmark(settings) ? 0 : 1;
  return (fan_out ? api_bench::run_fan_out_benchmark(settings) : api_bench::run_path_benchmarks(settings))
             ? 0
             : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "crpc-bench-api: {}\n", error.what());
  return 2;
}
