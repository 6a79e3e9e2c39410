#include "replication/service/shard_map_service.h"

#include <fmt/format.h>

namespace crpc::replication::detail {
namespace {

constexpr Duration kRecordRefreshInterval = std::chrono::seconds(2);
constexpr Duration kMaxShardMapWait = std::chrono::seconds(60);

ShardLocation make_location(const ShardRecord& record) {
  ShardLocation location{
      .shard_index = record.shard_index,
      .epoch = record.epoch,
      .revision = record.revision,
      .primary = record.primary.id != 0 ? record.primary.address : record.addresses.front(),
      .replicas = {record.addresses.begin(), record.addresses.end()},
      .cluster_id = record.cluster_id};
  // A member that is being moved still counts.
  for (const Member& member : record.members) {
    if (member.id != 0 && std::ranges::count(location.replicas, member.address) == 0)
      location.replicas.push_back(member.address);
  }
  return location;
}

}  // namespace

ShardMapService::ShardMapService(std::string service, std::vector<ShardRecord> records,
                                 const ShardRecord& own_record, const Consensus& consensus,
                                 ServingState& serving, ConfigurationStore& store, Endpoint& endpoint,
                                 std::shared_ptr<LogMailbox> mailbox)
    : service_(std::move(service)),
      records_(std::move(records)),
      initial_record_(own_record),
      consensus_(consensus),
      serving_(serving),
      store_(store),
      endpoint_(endpoint),
      mailbox_(std::move(mailbox)) {}

// After the loss of the store, a recovery replaces the id of the record on which this replica has started.
ClusterId ShardMapService::get_cluster_id() const {
  const ClusterId cluster_id = consensus_.get_cluster_id();
  return cluster_id != 0 ? cluster_id : initial_record_.cluster_id;
}

ShardLocation ShardMapService::get_own_location() const {
  const ShardRecord* record = consensus_.get_record();
  ShardLocation location = make_location(record != nullptr ? *record : initial_record_);
  if (const std::optional<Address> primary = consensus_.get_primary();
      primary && consensus_.get_epoch() > location.epoch) {
    location.epoch = consensus_.get_epoch();
    location.primary = *primary;
    location.cluster_id = get_cluster_id();
  }
  return location;
}

void ShardMapService::handle_request(ServerCall call, const ReplicatedState* state) {
  const std::optional<ShardMapRequest> request = decode_client_message<ShardMapRequest>(call.request());
  if (!request) return call.refuse("the request for the shard map does not parse", Status::kInvalidMessage);
  if (request->service != service_)
    return call.refuse(fmt::format("this replica belongs to the service '{}'", service_),
                       Status::kWrongService);
  const ClusterId expected_id = request->cluster_id.value_or(0);
  const bool is_other_cluster = expected_id != 0 && expected_id != get_cluster_id();
  const bool awaits_service = request->awaits_service.value_or(false);
  if (is_other_cluster || request->shard_index != initial_record_.shard_index || request->max_wait_ms == 0 ||
      !may_wait_ || get_own_location().epoch > request->known_epoch || (awaits_service && is_serving())) {
    const bool has_claims =
        request->claims && state != nullptr && request->shard_index == initial_record_.shard_index;
    return answer_request(
        call, request->shard_index,
        has_claims ? inspect_claims(*state, *request->claims) : std::vector<ClaimFinding>());
  }
  const std::uint64_t id = ++request_count_;
  const std::uint32_t silent_count =
      request->is_primary_silent ? std::max(request->silent_connection_count.value_or(0), 1U) : 0;
  waiting_requests_.emplace(
      id, WaitingRequest{std::move(call), request->known_epoch, silent_count, awaits_service});
  endpoint_.schedule_task(
      std::min<Duration>(std::chrono::milliseconds(request->max_wait_ms), kMaxShardMapWait), [this, id] {
        if (auto node = waiting_requests_.extract(id))
          answer_request(node.mapped().call, initial_record_.shard_index);
      });
}

// A member that moves with its data directory does not raise the epoch, and a client learns the location only
// from an opening.
void ShardMapService::publish_location(const ShardRecord& record) {
  const ShardLocation location = make_location(record);
  serving_.set_location(location);
  const bool is_new_epoch =
      std::exchange(published_version_, {record.epoch, record.revision}).first != record.epoch;
  std::erase_if(announced_addresses_,
                [&](const Address& address) { return std::ranges::count(location.replicas, address) == 0; });
  const bool has_new_address = std::ranges::any_of(record.members, [this](const Member& member) {
    return member.id != 0 && std::ranges::count(announced_addresses_, member.address) == 0;
  });
  if (is_new_epoch || has_new_address) announced_addresses_ = location.replicas;
  if (!is_new_epoch && has_new_address) serving_.start_retirement_round();
}

void ShardMapService::poll() {
  const ShardRecord* record = consensus_.get_record();
  if (record != nullptr && published_version_ != std::pair(record->epoch, record->revision))
    publish_location(*record);
  const Epoch epoch =
      std::max(record != nullptr ? record->epoch : 0, consensus_.get_primary() ? consensus_.get_epoch() : 0);
  const std::pair state(epoch, is_serving());
  if (std::exchange(announced_state_, state) == state) return;
  for (auto position = waiting_requests_.begin(); position != waiting_requests_.end();) {
    WaitingRequest& request = position->second;
    if (request.known_epoch < epoch || (request.awaits_service && is_serving()))
      answer_request(request.call, initial_record_.shard_index);
    position = request.call ? std::next(position) : waiting_requests_.erase(position);
  }
}

std::uint64_t ShardMapService::count_cut_off_clients() {
  std::uint64_t count = 0;
  for (auto position = waiting_requests_.begin(); position != waiting_requests_.end();) {
    WaitingRequest& request = position->second;
    if (request.call.is_cancelled()) {
      answer_request(request.call, initial_record_.shard_index);
      position = waiting_requests_.erase(position);
    } else {
      count += request.silent_connection_count;
      ++position;
    }
  }
  return count;
}

void ShardMapService::stop_waiting() {
  may_wait_ = false;
  for (auto& entry : std::exchange(waiting_requests_, {}))
    answer_request(entry.second.call, initial_record_.shard_index);
}

void ShardMapService::answer_request(ServerCall& call, std::uint32_t shard_index,
                                     std::vector<ClaimFinding> findings) {
  const std::uint32_t own_index = initial_record_.shard_index;
  ShardMap map;
  map.cluster_id = get_cluster_id();
  map.findings = std::move(findings);
  map.is_serving = is_serving();
  map.shard_count = initial_record_.shard_count;
  for (const ShardRecord& record : records_) {
    if (shard_index == kAllShards || shard_index == record.shard_index)
      map.shards.push_back(record.shard_index == own_index ? get_own_location() : make_location(record));
  }
  map.identity = ShardMapIdentity{.epoch = consensus_.get_epoch()};
  for (const ShardLocation& shard : map.shards) map.identity->cluster_ids.push_back(shard.cluster_id);
  if (shard_index == own_index) map.refusal_reason = serving_.get_shard_problem();
  call.respond(encode_client_message(map));
  if (shard_index != own_index && initial_record_.shard_count > 1) refresh_records();
}

void ShardMapService::refresh_records() {
  if (endpoint_.get_time() < next_refresh_time_) return;
  next_refresh_time_ = endpoint_.get_time() + kRecordRefreshInterval;
  store_.list_records(service_, [this, mailbox = mailbox_](StoreReply reply) {
    mailbox->post_task([this, records = std::move(reply.records)] {
      // A store that has lost records must not make a shard unreachable. Only one that has this shard's own
      // record can tell that another shard was created anew.
      const auto own_record =
          std::ranges::find(records, initial_record_.shard_index, &ShardRecord::shard_index);
      const bool is_own_store = own_record != records.end() && own_record->cluster_id == get_cluster_id();
      for (const ShardRecord& record : records) {
        if (record.cluster_id != get_cluster_id() && !is_own_store) continue;
        const auto known = std::ranges::find(records_, record.shard_index, &ShardRecord::shard_index);
        if (known == records_.end()) {
          records_.push_back(record);
        } else if (make_location(record).is_newer_than(make_location(*known))) {
          *known = record;
        }
      }
    });
  });
}

}  // namespace crpc::replication::detail
