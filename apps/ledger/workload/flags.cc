#include "workload/flags.h"

#include "workload/process.h"

namespace ledger {
namespace {

using Seconds = std::ratio<1>;

void add_workload_flags(CLI::App& app, WorkloadOptions& options) {
  add_size_flag(app, "--request-bytes", options.request_bytes, "Size of a small request");
  add_size_flag(app, "--response-bytes", options.response_bytes, "Size of a small response");
  add_account_count_flag(app, options.account_count);
  add_number_flag(app, "--zipf", options.zipf_exponent, 0, 10,
                  "Zipf exponent of account popularity; 0 is uniform");
  add_number_flag(app, "--handler-us", options.handler_us, 0, 4e6,
                  "Mean time for which a call's handler spins");
  add_enum_flag(app, "--handler-distribution", options.handler_distribution,
                {{"fixed", HandlerDistribution::kFixed}, {"exponential", HandlerDistribution::kExponential}},
                "Distribution of --handler-us")
      ->default_str("fixed");
  add_number_flag(app, "--slow-fraction", options.slow_fraction, 0, 1,
                  "Share of calls whose handler sleeps on the server's worker pool");
  add_number_flag(app, "--slow-handler-us", options.slow_handler_us, 0, 4e6, "Sleep time of a slow handler");
  add_number_flag(app, "--blocking-fraction", options.blocking_fraction, 0, 1,
                  "Share of calls whose inline handler blocks its thread for 5 to 20 ms");
}

void add_arrival_flags(CLI::App& app, LoadOptions& options) {
  auto* rate = add_number_flag(app, "--rate", options.rate, 0, 1e9,
                               "Open loop: Poisson arrivals per second for the process");
  auto* depth =
      add_number_flag(app, "--depth", options.depth, 0, 1e6, "Closed loop: outstanding calls per session")
          ->excludes(rate);
  add_number_flag(app, "--wave-calls", options.wave_calls, 0, 1e5,
                  "Waves: calls that every endpoint issues at once")
      ->excludes(rate, depth);
  add_duration_flag<std::milli>(app, "--wave-interval-ms", options.wave_interval, 0.1, 1e7,
                                "Time between waves");
  add_number_flag(app, "--hot-server-fraction", options.hot_server_fraction, 0, 1,
                  "Share of --rate for the first server; 0 spreads it evenly")
      ->needs(rate);
}

/// Accepts "0" for a direction without bulk data.
SizeRange parse_bulk_size(std::string_view text) {
  return text == "0" ? SizeRange{kHeaderBytes, kHeaderBytes} : SizeRange::parse(text);
}

void add_bulk_flags(CLI::App& app, LoadOptions& options) {
  add_parsed_flag(app, "--bulk-request-bytes", options.bulk_request_bytes, parse_bulk_size,
                  "Size of a bulk request")
      ->type_name("N|A-B");
  add_parsed_flag(app, "--bulk-response-bytes", options.bulk_response_bytes, parse_bulk_size,
                  "Size of a bulk response")
      ->type_name("N|A-B");
  auto* depth =
      add_number_flag(app, "--bulk-depth", options.bulk_depth, 0, 1024, "Outstanding bulk calls per endpoint")
          ->default_str("1");
  auto* rate =
      add_number_flag(app, "--bulk-rate", options.bulk_rate, 0, 1e12, "Bulk bytes per second for the process")
          ->excludes(depth)
          ->default_str("");
  for (CLI::Option* flag : {depth, rate}) {
    flag->each([&options](const std::string&) { options.has_explicit_bulk_load = true; });
  }
}

}  // namespace

CLI::Validator make_range_validator(double minimum, double maximum) {
  const auto check_range = [minimum, maximum](const std::string& text) {
    double value = 0;
    const bool is_valid = CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum;
    return is_valid ? std::string()
                    : fmt::format("'{}' is not a number from {} to {}", text, minimum, maximum);
  };
  return {check_range, ""};
}

CLI::Option* add_size_flag(CLI::App& app, const std::string& name, SizeRange& value,
                           const std::string& description) {
  return add_parsed_flag(app, name, value, SizeRange::parse, description)
      ->type_name("N|A-B")
      ->default_str(fmt::format("{}-{}", value.minimum, value.maximum));
}

void add_account_count_flag(CLI::App& app, std::uint32_t& account_count) {
  add_number_flag(app, "--accounts", account_count, 1, kMaxAccountCount, "Accounts per server");
}

void add_process_flags(CLI::App& app, ProcessOptions& options) {
  add_number_flag(app, "--threads", options.thread_count, 1, 256, "Endpoint threads");
  add_parsed_flag(app, "--cpus", options.cpus, parse_cpu_list,
                  "CPUs such as 2-5,8; thread i runs on the i-th");
  app.add_flag("--busy-poll", options.busy_poll, "Never block in the kernel; needs a core per thread");
  app.add_option("--seed", options.seed, "Seed of the workload and of injected faults")
      ->capture_default_str();
}

void add_load_flags(CLI::App& app, LoadOptions& options) {
  app.add_option("--servers", options.servers, "Server addresses")
      ->delimiter(',')
      ->type_name("HOST:PORT")
      ->required();
  add_duration_flag<Seconds>(app, "--seconds", options.duration, 0.001, 1e7,
                             "Length of the measured interval");
  add_duration_flag<Seconds>(app, "--warmup-seconds", options.warmup, 0, 1e7,
                             "Load before the measured interval");
  add_number_flag(app, "--start-at-unix-ns", options.start_at_unix_ns, 0, 4e18,
                  "Earliest start time, to align several processes");
  add_arrival_flags(app, options);
  add_number_flag(app, "--endpoints", options.endpoint_count, 1, 1e6,
                  "Sockets of the process; default one per thread")
      ->default_str("");
  add_number_flag(app, "--sessions", options.session_count, 1, 1 << 22, "Sessions per endpoint and server");
  add_duration_flag<std::milli>(app, "--timeout-ms", options.timeout, 0.001, 1e7, "Timeout of a call");
  add_number_flag(app, "--client-id", options.client_id, 0, kMaxClientId,
                  "Makes call ids unique across processes");
  add_workload_flags(app, options.workload);
  add_bulk_flags(app, options);
  add_duration_flag<std::milli>(app, "--timeline-ms", options.timeline_interval, 0, 1e7,
                                "Add results per interval of this length to the JSON");
  app.add_flag("--per-endpoint", options.report_endpoints, "Add each endpoint's payload bytes to the JSON");
  app.add_flag("--json", options.print_json, "Print the results as one JSON object");
  app.add_flag("--quiet", options.is_quiet, "Print no progress lines");
  add_process_flags(app, options.process);
}

}  // namespace ledger
