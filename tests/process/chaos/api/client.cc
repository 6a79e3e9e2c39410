// A client that records every call. With `--threads 0` it runs an Endpoint, otherwise a Client. After SIGTERM
// it waits for its calls and requires that it has released its resources; SIGINT destroys it with calls in
// flight.
#include <deque>
#include <thread>

#include "api/workload.h"

namespace chaos {
namespace {

using namespace std::chrono_literals;

std::vector<Profile> list_profiles(std::uint32_t max_bytes, bool is_thread_safe) {
  const std::vector all_methods{kInline,   kDeferred, kWorkerPool, kWithheld, kForward,
                                kRedirect, kFail,     kRefuse,     kAbort};
  std::vector<Profile> profiles{
      {Style::kCallback, 128, 256, 130, 300, {kInline, kInline, kInline, kWithheld}},
      {Style::kCallback, 4, 12, 3000, 20000, {kDeferred}},
      {Style::kCallback, 0, 100, 130, 20000, {kDeferred, kWithheld}},
      {Style::kCallback, 8, 8, 40000, 3000, all_methods},
      {Style::kCallback, 4, 1, max_bytes, 3000, {kInline, kDeferred, kWorkerPool}},
      {Style::kPinned, 1, 2, 1600, 100, all_methods},
      {Style::kRetrying, 8, 16, 3000, 1000, {kInline, kDeferred, kWorkerPool, kForward, kAbort}},
      {Style::kRetrying, 8, 16, 3000, 0, {kRedirect}},
      {Style::kAwaited, 16, 16, 1600, 1000, all_methods},
      {Style::kStream, 32, 1, max_bytes / 4, 0, {kStream}}};
  if (!is_thread_safe) return profiles;
  profiles.push_back({Style::kBlocking, 2, 1, 1600, 100, all_methods});
  profiles.push_back({Style::kCallback, 1024, 4, 100, 0, {kInline}, true});
  profiles.push_back({Style::kRetrying, 1024, 4, 100, 0, {kInline}, true});
  return profiles;
}

/// Few slots and long queues. The client then refills slots before it runs callbacks, and allocates its
/// backlog from slabs.
std::vector<Profile> list_backlog_profiles(std::uint32_t max_bytes) {
  const std::vector methods{kInline, kInline, kDeferred, kWithheld};
  std::vector<Profile> profiles{{Style::kCallback, 8, 2100, 1000, 100, methods},
                                {Style::kCallback, 4, 64, 130, 300, methods},
                                {Style::kAwaited, 8, 64, 1600, 100, methods},
                                {Style::kRetrying, 4, 64, 130, 100, methods},
                                {Style::kCallback, 4, 8, 40000, 3000, {kInline, kDeferred}},
                                {Style::kCallback, 4, 2, max_bytes, 3000, {kInline, kDeferred, kWorkerPool}}};
  for (const int index : {0, 1, 2, 3}) profiles[index].is_reentrant = true;
  for (const int index : {0, 2, 3, 5}) profiles[index].is_untracked = true;
  return profiles;
}

/// After SIGTERM, throws unless `owner` resolves its calls and releases its resources.
void wait_until_idle(const ClientContext& context, auto& owner, auto wait_for_events) {
  for (const auto deadline = std::chrono::steady_clock::now() + 30s; stop_signal == SIGTERM;
       wait_for_events(owner)) {
    const crpc::Statistics& statistics = owner.get_statistics();
    const std::uint64_t gauge_sum = statistics.queued_calls | statistics.queued_bytes |
                                    statistics.slots_in_use | statistics.shared_credits_in_use |
                                    statistics.response_memory_bytes;
    if (context.unresolved_count == 0 && gauge_sum == 0) return;
    if (std::chrono::steady_clock::now() > deadline)
      throw std::runtime_error(fmt::format(
          "{}{}an idle client holds resources, with {} unresolved calls", crpc::format_prometheus(statistics),
          crpc::format_connections(owner.list_connections()), context.unresolved_count.load()));
  }
}

void apply_flags(ClientContext& context) {
  context.overloads = context.has_flag("overloads");
  context.abandons_calls = context.has_flag("abandons_calls");
  context.must_recover_while_hung = context.has_flag("must_recover_while_hung");
  context.is_inline_only = context.has_flag("inline_only");
  for (int index = 0; index < kShardCount; ++index) {
    context.has_hung_stream.at(index) =
        context.has_flag(fmt::format("hung-log-{}-{}", context.node_index, index));
    const bool is_reversed = context.has_flag(fmt::format("reversed-{}", index));
    if (context.has_reversed_addresses.at(index).exchange(is_reversed) != is_reversed)
      context.shard_names[index].set_addresses(context.list_addresses(index, is_reversed));
  }
}

/// `Owner` is crpc::Client or crpc::Endpoint. `wait_for_events` runs it or sleeps.
template <class Owner, class OwnerOptions>
void run_client(ClientContext& context, std::uint32_t max_bytes, OwnerOptions owner_options,
                auto wait_for_events) {
  constexpr std::uint32_t kMaxResponseMemoryBytes = 3 << 20;
  owner_options.credentials = context.load_credentials();
  owner_options.faults = context.parse_faults();
  if (context.has_small_limits) {
    owner_options.limits.max_response_memory_bytes = kMaxResponseMemoryBytes;
    owner_options.tuning.give_up_timeout = 1s;
  }
  if (context.give_up_seconds > 0) owner_options.tuning.give_up_timeout = context.give_up_seconds * 1s;
  std::deque<Workload> workloads;
  Owner owner(owner_options);
  context.open_session = [&](const crpc::ServerName& name, const crpc::SessionOptions& options) {
    return owner.open_session(name, options);
  };
  for (std::uint8_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    context.shard_names.emplace_back(context.list_addresses(shard_index, false));
    for (const Profile& profile : context.has_backlog_profiles
                                      ? list_backlog_profiles(max_bytes)
                                      : list_profiles(max_bytes, context.thread_count > 0))
      workloads.emplace_back(context, profile, shard_index, workloads.size());
  }
  std::vector<std::jthread> threads;
  for (Workload& workload : workloads) {
    if (!workload.needs_thread()) continue;
    threads.emplace_back([&](const std::stop_token& token) {
      for (; !token.stop_requested(); wait_for_events(owner)) workload.issue_calls();
    });
  }
  for (; stop_signal == 0; wait_for_events(owner)) {
    apply_flags(context);
    if (must_reload_keys.exchange(false)) owner.set_credentials(context.load_credentials());
    std::int64_t success_time = INT64_MAX;
    for (Workload& workload : workloads) {
      if (!workload.needs_thread()) workload.issue_calls();
      if (workload.can_succeed()) success_time = std::min(success_time, workload.get_success_time());
    }
    context.progress->success_time = success_time;
    // One response of any legal size may exceed the limit.
    if (context.has_small_limits &&
        owner.get_statistics().response_memory_bytes > std::max(max_bytes, kMaxResponseMemoryBytes))
      throw std::runtime_error("response_memory_bytes exceeds both the limit and the largest response");
  }
  threads.clear();
  wait_until_idle(context, owner, wait_for_events);
}

}  // namespace
}  // namespace chaos

int main(int argc, char** argv) try {
  chaos::install_signal_handlers();
  CLI::App app("The C++ client of an API cluster");
  chaos::ClientContext context;
  bool is_light = false;
  context.add_flags(app);
  app.add_flag("--light", is_light, "Fewer calls and smaller messages, for sanitizers and small machines");
  app.add_flag("--backlog", context.has_backlog_profiles, "Workloads with few slots and long queues");
  app.add_option("--give-up-seconds", context.give_up_seconds, "The give_up_timeout");
  CLI11_PARSE(app, argc, argv);
  context.records = context.map_records();
  context.progress = reinterpret_cast<chaos::ClientProgress*>(
      context.records + (std::uint64_t{context.node_index} << chaos::kRegionBits));
  const std::chrono::microseconds interval(is_light ? 20'000 : 500);
  const std::uint32_t max_bytes = is_light ? 200'000 : 4 << 20;
  if (context.thread_count == 0) {
    chaos::run_client<crpc::Endpoint>(context, max_bytes, crpc::EndpointOptions{},
                                      [&](crpc::Endpoint& endpoint) {
                                        const auto end_time = std::chrono::steady_clock::now() + interval;
                                        while (std::chrono::steady_clock::now() < end_time)
                                          endpoint.run_once(interval);
                                      });
  } else {
    chaos::run_client<crpc::Client>(context, max_bytes,
                                    crpc::ClientOptions{.thread_count = context.thread_count},
                                    [&](crpc::Client&) { std::this_thread::sleep_for(interval); });
  }
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
