#include "load/load_command.h"

#include <sys/prctl.h>

#include <future>

#include "common/console.h"
#include "crpc/replication/sharded_session.h"
#include "load/load_thread.h"
#include "workload/process.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMaxSlotCount = 4096;
constexpr double kMaxSessions = 1 << 24;
constexpr double kMaxOutstandingCalls = 1 << 25;
/// Descriptors for standard streams and output files.
constexpr std::size_t kReservedDescriptors = 16;

double count_sessions(const LoadCommand& command) {
  return static_cast<double>(command.endpoint_count * command.servers.size()) * command.session_count;
}

void check_resources(const LoadCommand& command) {
  const std::size_t file_limit = raise_file_limit();
  const std::size_t socket_count =
      command.shares_sockets ? command.process.thread_count : command.endpoint_count;
  if (socket_count + command.process.thread_count + kReservedDescriptors > file_limit) {
    throw crpc::Error(
        fmt::format("--endpoints {} exceeds the hard limit of {} open files; run several processes",
                    command.endpoint_count, file_limit));
  }
  const double session_count = count_sessions(command);
  if (session_count > kMaxSessions) {
    throw crpc::Error(fmt::format("--endpoints, --servers and --sessions give {} sessions; the limit is {}",
                                  session_count, kMaxSessions));
  }
  if (session_count * command.depth > kMaxOutstandingCalls) {
    throw crpc::Error(fmt::format("--depth gives {} outstanding calls; the limit is {}",
                                  session_count * command.depth, kMaxOutstandingCalls));
  }
}

/// Fixed, so that results stay comparable between versions of the library.
constexpr std::uint32_t kMinSlotCount = 32;

/// Sizes slots and queues so that they do not limit a closed loop, a wave or 2 ms of open-loop arrivals.
void select_limits(LoadContext& context) {
  const LoadCommand& command = context.command;
  const auto open_loop_count = static_cast<std::uint32_t>(
      std::min<double>(0.002 * command.rate / count_sessions(command), kMaxSlotCount));
  const std::uint32_t outstanding_count = command.depth + open_loop_count + command.wave_calls +
                                          command.bulk_depth + (command.bulk_rate > 0 ? 4 : 0);
  crpc::SessionOptions& options = context.session_options;
  options.slot_count = std::clamp(outstanding_count, kMinSlotCount, kMaxSlotCount);
  if (command.credit_count > 0) options.slot_count = std::min(options.slot_count, command.credit_count);
  if (command.slot_count > 0) options.slot_count = command.slot_count;
  options.credit_count = command.credit_count;
  options.max_queued_calls = command.max_queued_calls > 0
                                 ? command.max_queued_calls
                                 : std::max(options.max_queued_calls, outstanding_count);
  options.service_name = crpc::ServiceName::make_unnamed();  // --services replaces it for each server.
  validate_options(options);

  std::size_t& endpoint_limit = context.endpoint_options.limits.max_queued_calls;
  // The calls to one server must leave a part of their number free.
  endpoint_limit =
      std::max(endpoint_limit, (command.servers.size() + 1) * command.session_count * outstanding_count);
}

/// Asks the seeds for the number of shards.
void discover_shards(LoadContext& context) {
  LoadCommand& command = context.command;
  if (command.workload.slow_fraction > 0)
    throw crpc::Error("--slow-fraction needs --servers, because a replica runs no call on the worker pool");
  context.seeds = crpc::replication::resolve_seeds(command.seeds);
  const std::string& service = command.endpoint.service_name;
  crpc::Endpoint endpoint(context.endpoint_options);
  const std::uint32_t count =
      crpc::replication::ShardedSession(endpoint, *context.seeds, service).get_shard_count();
  for (std::uint32_t index = 0; index < count; ++index)
    command.servers.push_back(crpc::replication::make_shard_service_name(service, index, count));
}

void resolve_servers(LoadContext& context) {
  LoadCommand& command = context.command;
  if (command.servers.empty()) throw crpc::Error("give --servers, or --cluster with --service");
  if (command.service_names.empty()) command.service_names.resize(command.servers.size());
  if (command.service_names.size() != command.servers.size()) {
    throw crpc::Error(fmt::format("--services has {} names, but --servers has {} addresses",
                                  command.service_names.size(), command.servers.size()));
  }
  for (const std::string& server : command.servers)
    context.servers.push_back(crpc::ServerName::resolve(server));
}

void prepare_context(LoadContext& context) {
  LoadCommand& command = context.command;
  finalize_options(command);
  command.resolve_unknown |= !command.resolutions_path.empty();
  set_thread_affinity(command.process.cpus);
  context.endpoint_options = make_endpoint_options(command.endpoint, command.process);
  command.seeds.empty() ? resolve_servers(context) : discover_shards(context);
  check_resources(command);
  select_limits(context);
  context.bulk_requests = build_bulk_requests(command.bulk_request_bytes, command.bulk_response_bytes);
  const auto open_history = [&](const std::string& path) {
    return path.empty() ? nullptr : std::make_unique<HistoryFile>(path, command.write_history_details);
  };
  context.history = open_history(command.history_path);
  context.resolutions = open_history(command.resolutions_path);
}

/// Starts the load threads together, once all of them have connected, and supervises them.
class ThreadGroup {
 public:
  explicit ThreadGroup(LoadContext& context)
      : context_(context), threads_(context.command.process.thread_count) {}

  LoadResults run_threads() {
    const crpc::TimePoint launch_time = read_clock();
    std::vector<std::future<void>> futures;
    for (std::uint32_t index = 0; index < threads_.size(); ++index) {
      futures.push_back(std::async(std::launch::async, [this, index] { run_thread(index); }));
    }
    for (std::future<void>& future : futures) {
      // A long interval, because this thread preempts a load thread whenever it wakes.
      while (future.wait_for(200ms) != std::future_status::ready) {
        handle_signals();
        if (!context_.command.is_quiet) print_progress();
      }
      future.get();
    }
    LoadResults total = threads_.front()->get_results();
    for (std::size_t index = 1; index < threads_.size(); ++index) total += threads_[index]->get_results();
    total.connect_seconds = to_seconds(connected_time_ - launch_time);
    return total;
  }

 private:
  void run_thread(std::uint32_t index) try {
    pin_thread(context_.command.process.cpus, index);
    // The default slack of 50 us would delay arrivals and count as latency.
    prctl(PR_SET_TIMERSLACK, 1000);
    threads_[index] = std::make_unique<LoadThread>(context_, index);
    LoadThread& thread = *threads_[index];
    thread.connect_sessions();
    if (++connected_count_ == threads_.size()) {
      connected_time_ = read_clock();
      start_time_ = compute_start_time(context_.command);
    }
    while (start_time_.load() == crpc::TimePoint::max()) {
      if (has_failed_) return;
      thread.poll_idle();
    }
    thread.generate_load(start_time_);
  } catch (...) {
    has_failed_ = true;
    context_.is_interrupted = true;
    throw;
  }

  /// The first signal ends the measured interval, and the second ends the process.
  void handle_signals() {
    const int signal_number = wait_for_signal({});
    if (is_termination_signal(signal_number) && context_.is_interrupted.exchange(true))
      std::_Exit(128 + signal_number);
  }

  void print_progress() {
    const double seconds = to_seconds(read_clock() - start_time_.load());
    if (seconds < previous_seconds_ + 1) return;
    std::uint64_t ok_count = 0;
    std::uint64_t error_count = 0;
    std::uint64_t bulk_bytes = 0;
    for (const auto& thread : threads_) {
      const LoadRecorder& recorder = thread->get_results().recorder;
      ok_count += recorder.get_ok_count();
      error_count += recorder.get_error_count();
      bulk_bytes += recorder.get_bulk_bytes();
    }
    const double rate = static_cast<double>(ok_count - previous_ok_count_) / (seconds - previous_seconds_);
    log_message(fmt::format("{:5.1f} s {:10.0f} calls/s, {} ok, {} errors, {} MB of bulk", seconds, rate,
                            ok_count, error_count, bulk_bytes / 1'000'000));
    previous_seconds_ = seconds;
    previous_ok_count_ = ok_count;
  }

  LoadContext& context_;
  std::vector<std::unique_ptr<LoadThread>> threads_;
  std::atomic<std::size_t> connected_count_{0};
  crpc::TimePoint connected_time_;
  std::atomic<crpc::TimePoint> start_time_{crpc::TimePoint::max()};
  std::atomic<bool> has_failed_{false};
  double previous_seconds_ = 0;
  std::uint64_t previous_ok_count_ = 0;
};

void print_warnings(const nlohmann::json& results) {
  if (const std::uint64_t count = results["unknown_accounts"]; count > 0) {
    log_message(
        fmt::format("{} calls named an account that the server does not have; give `serve` and `load` the "
                    "same --accounts",
                    count));
  }
  if (const std::uint64_t count = results["missed_arrivals"]; count > 0) {
    log_message(fmt::format(
        "the generator was too slow to issue {} arrivals, which count as failed; raise --threads", count));
  }
}

}  // namespace

int run_load(LoadCommand command) {
  LoadContext context{.command = std::move(command)};
  prepare_context(context);
  ThreadGroup threads(context);
  const nlohmann::json results = threads.run_threads().to_json(context.command.process.thread_count);
  print_warnings(results);
  // A server's error message is not necessarily valid UTF-8.
  print_line(context.command.print_json
                 ? results.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
                 : format_load_summary(results));
  if (context.history) context.history->check_writes();
  if (context.resolutions) context.resolutions->check_writes();
  return results["wrong_responses"] == 0 ? 0 : 1;
}

}  // namespace ledger
