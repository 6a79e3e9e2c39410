#include "replication/client/shard_map_fetch.h"

#include <fmt/format.h>

#include <algorithm>

#include "endpoint/event_loop.h"

namespace crpc::replication::detail {
namespace {

constexpr Duration kSeedRoundInterval = std::chrono::milliseconds(25);
/// Bounds the handshakes that one fetch starts while the answer of a distant seed is in transit.
constexpr std::size_t kMaxSeedsPerRound = 16;
constexpr std::size_t kMaxReportedSeeds = 6;
constexpr const char* kFetchClosedMessage = "the Client or Endpoint was destroyed before a seed answered";

/// True if another request to the same seed would get the same result.
bool is_permanent_seed_failure(Status status) {
  return status == Status::kWrongService || status == Status::kUnknownMethod ||
         status == Status::kPermissionDenied || status == Status::kIncompatiblePeer;
}

}  // namespace

std::shared_ptr<ShardMapFetch> ShardMapFetch::start_fetch(const Session& loop_session,
                                                          const ServerName& seeds, std::string_view service,
                                                          Duration timeout, CallCallback on_finished) {
  crpc::detail::SessionBackend& backend = loop_session.get_backend();
  auto fetch = std::make_shared<ShardMapFetch>(
      seeds, service, crpc::detail::add_saturating(backend.get_time(), timeout), std::move(on_finished));
  if (!backend.post_continuation([fetch] { fetch->run_round(); }))
    fetch->finish_fetch(Status::kClosed, kFetchClosedMessage);
  return fetch;
}

ShardMapFetch::ShardMapFetch(ServerName seeds, std::string_view service, TimePoint deadline,
                             CallCallback on_finished)
    : seed_name_(std::move(seeds)),
      service_(service),
      deadline_(deadline),
      on_finished_(std::move(on_finished)) {}

void ShardMapFetch::cancel_fetch(const Session& loop_session) {
  if (is_finished_) return;
  loop_session.get_backend().post_continuation(
      [self = shared_from_this()] { self->finish_fetch(Status::kCancelled, "the opening was cancelled"); });
}

const ShardMap& ShardMapFetch::get_map() const {
  if (!is_finished_) throw Error("the opening of the sharded session has not completed yet");
  if (!map_) throw Error(error_message_);
  return *map_;
}

void ShardMapFetch::run_round() {
  if (is_finished_) return;
  try {
    crpc::detail::EventLoop& loop = crpc::detail::EventLoop::get_current();
    const TimePoint now = loop.get_time();
    TimePoint next_time = now + kSeedRoundInterval;
    if (now < deadline_) next_time = std::min(next_time, deadline_);
    if (!loop.start_timer(next_time, [self = shared_from_this()] { self->run_round(); }))
      return finish_fetch(Status::kClosed, kFetchClosedMessage);
    if (now < deadline_ || batch_size_ == 0) ask_next_seeds();
    check_for_failure();
  } catch (const std::bad_alloc&) {
    finish_fetch(Status::kResourceExhausted, "out of memory");
  }
}

void ShardMapFetch::ask_next_seeds() {
  if (batch_size_ != 0) seed_name_.start_refresh();
  addresses_ = seed_name_.get_addresses();
  batch_size_ = std::clamp<std::size_t>(2 * batch_size_, 1, kMaxSeedsPerRound);
  std::size_t request_count = 0;
  for (std::size_t count = 0; count < addresses_.size() && request_count < batch_size_ && !is_finished_;
       ++count) {
    const Address& address = addresses_[next_seed_index_++ % addresses_.size()];
    Seed& seed = seeds_[address];
    if (seed.has_request) continue;
    ask_seed(address, seed);
    ++request_count;
  }
}

void ShardMapFetch::ask_seed(const Address& address, Seed& seed) {
  try {
    if (!seed.session) {
      seed.session =
          Session(crpc::detail::EventLoop::get_current().open_session(address, kUnnamedSession,
                                                                      /*follows_redirects=*/false));
    }
  } catch (const Error& error) {  // A host name can have addresses of a family that this host lacks.
    seed.failure = error.what();
    seed.has_failed_permanently = true;
    return;
  }
  seed.has_request = true;
  const Session session = seed.session;  // The callback may run at once, and reset the member.
  session.call(
      kGetShardMapMethod,
      encode_client_message(ShardMapRequest{.service = service_, .shard_index = kAllShards}),
      {.deadline = deadline_, .wait_for_ready = true},
      [self = shared_from_this(), &seed](const CallResult& result) { self->handle_result(seed, result); });
}

void ShardMapFetch::handle_result(Seed& seed, const CallResult& result) {
  seed.has_request = false;
  if (is_finished_) return;
  if (result.status == Status::kClosed) return finish_fetch(Status::kClosed, kFetchClosedMessage);
  map_ = decode_client_message<ShardMap>(result.response());
  if (map_) return finish_fetch(Status::kOk, {});
  seed.has_failed_permanently = is_permanent_seed_failure(result.status);
  // A request that the deadline has cut short explains less than an earlier one.
  if (crpc::detail::EventLoop::get_current().get_time() < deadline_ || seed.failure.empty())
    seed.failure = result.is_ok() ? "its shard map is malformed" : result.get_error_message();
  check_for_failure();
}

void ShardMapFetch::check_for_failure() {
  const bool is_permanent =
      !addresses_.empty() && std::ranges::all_of(addresses_, [this](const Address& address) {
        const auto seed = seeds_.find(address);
        return seed != seeds_.end() && seed->second.has_failed_permanently;
      });
  const bool has_timed_out =
      crpc::detail::EventLoop::get_current().get_time() >= deadline_ &&
      std::ranges::none_of(seeds_, [](const auto& entry) { return entry.second.has_request; });
  if (!is_permanent && !has_timed_out) return;
  std::string message = fmt::format("no seed has stated the shards of service {}", service_);
  if (const std::string error = seed_name_.get_lookup_error(); !error.empty()) message += "; " + error;
  std::size_t seed_count = 0;
  for (const auto& [address, seed] : seeds_) {
    if (!seed.failure.empty() && ++seed_count <= kMaxReportedSeeds)
      message += fmt::format("; {}: {}", address.to_string(), seed.failure);
  }
  finish_fetch(Status::kUnavailable, std::move(message));
}

void ShardMapFetch::finish_fetch(Status status, std::string error_message) {
  if (is_finished_) return;
  error_message_ = std::move(error_message);
  is_finished_ = true;
  CallCallback(std::move(on_finished_))
      .invoke({status, status == Status::kOk ? Execution::kExecuted : Execution::kNotExecuted,
               as_bytes(error_message_)});
  for (auto& [address, seed] : seeds_) {
    const Session session = std::exchange(seed.session, Session());
    if (seed.has_request) session.close();
  }
}

}  // namespace crpc::replication::detail
