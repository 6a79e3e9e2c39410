// The ledger's calls on etcd, as asynchronous gRPC calls that go straight to the leader. etcd has no
// increment, so an update is one unconditional Put of its request, which is less work than a debit. A lookup
// is a linearizable Range.

#include <fmt/format.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <list>
#include <nlohmann/json.hpp>

#include "etcd.pb.h"
#include "peer_program.h"
#include "primary_watcher.h"

namespace bench {
namespace {

constexpr int kMaxEventsPerPoll = 64;
constexpr int kMaxAuditAttempts = 10;
constexpr const char* kRangeMethod = "/etcdserverpb.KV/Range";
constexpr const char* kPutMethod = "/etcdserverpb.KV/Put";
constexpr const char* kStatusMethod = "/etcdserverpb.Maintenance/Status";

using Channel = std::shared_ptr<grpc::Channel>;
/// For each account, the highest revision that any response has shown.
using Revisions = std::vector<std::atomic<std::int64_t>>;

std::vector<Channel> open_channels(const std::vector<std::string>& replicas) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);  // Each channel has its own connection.
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  // These set TCP_USER_TIMEOUT. A cancelled call does not finish while its write to a dead member is blocked.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 60'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 5000);
  arguments.SetMaxReceiveMessageSize(-1);
  std::vector<Channel> channels;
  for (const std::string& address : replicas) {
    channels.push_back(
        grpc::CreateCustomChannel("ipv4:" + address, grpc::InsecureChannelCredentials(), arguments));
    channels.back()->GetState(/*try_to_connect=*/true);
  }
  return channels;
}

template <class Response>
struct UnaryCall {
  /// `queue` gets `tag` once `status` and `response` are set.
  void start_call(const Channel& channel, const char* method, const etcd::Request& request,
                  grpc::CompletionQueue& queue, void* tag) {
    reader = grpc::TemplatedGenericStub<etcd::Request, Response>(channel).PrepareUnaryCall(&context, method,
                                                                                           request, &queue);
    reader->StartCall();
    reader->Finish(&response, &status, tag);
  }

  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader;
  Response response;
  grpc::Status status;
};

template <class Response>
std::optional<Response> call_blocking(const Channel& channel, const char* method,
                                      const etcd::Request& request, std::chrono::milliseconds timeout) {
  grpc::CompletionQueue queue;
  UnaryCall<Response> call;
  call.context.set_deadline(std::chrono::system_clock::now() + timeout);
  call.start_call(channel, method, request, queue, &call);
  void* tag = nullptr;
  bool is_ok = false;
  queue.Next(&tag, &is_ok);
  return call.status.ok() ? std::optional(std::move(call.response)) : std::nullopt;
}

/// Returns the account whose update `entry` holds, or nothing if it is damaged or has another account's key.
std::optional<std::uint32_t> decode_account(const etcd::KeyValue& entry) {
  const std::optional<ledger::Request> update = ledger::decode_request(crpc::as_bytes(entry.value()));
  if (!update || entry.key() != std::to_string(update->account)) return std::nullopt;
  return update->account;
}

class EtcdClient final : public PeerClient {
 public:
  EtcdClient(LoadDriver& driver, const std::vector<std::string>& replicas, const PrimaryWatcher& watcher,
             Revisions& revisions)
      : driver_(driver),
        watcher_(watcher),
        revisions_(revisions),
        leader_index_(watcher.get_primary_index()) {
    while (channels_.size() < driver.get_connection_count()) channels_.push_back(open_channels(replicas));
  }

  void send_call(std::uint32_t connection_index, const PendingCall& pending) override {
    const bool is_lookup = pending.request.operation == ledger::Operation::kLookup;
    etcd::Request request;
    request.set_key(std::to_string(pending.request.account));
    if (!is_lookup) {
      request.set_value_or_range_end(
          std::string(crpc::as_text(encoder_.encode_fields(pending.request, pending.request_bytes))));
    }
    Call& call = calls_.emplace_front();
    call.position = calls_.begin();
    call.connection_index = connection_index;
    call.pending = pending;
    call.known_revision = revisions_[pending.request.account];
    call.start_call(channels_[connection_index][leader_index_], is_lookup ? kRangeMethod : kPutMethod,
                    request, queue_, &call);
  }

  void send_bulk(std::uint32_t /*connection_index*/, const PendingBulk& /*bulk*/) override {}

  bool poll_connections(crpc::TimePoint /*now*/) override {
    // The calls to an earlier leader fail: a repeated Put could overwrite a later one.
    if (const std::size_t index = watcher_.get_primary_index(); std::exchange(leader_index_, index) != index)
      cancel_calls();
    for (int count = 0; count < kMaxEventsPerPoll; ++count) {
      void* tag = nullptr;
      bool is_ok = false;
      if (queue_.AsyncNext(&tag, &is_ok, gpr_time_0(GPR_CLOCK_MONOTONIC)) != grpc::CompletionQueue::GOT_EVENT)
        return count > 0;
      const Call& call = *static_cast<Call*>(tag);
      if (call.status.ok()) {
        driver_.complete_call(call.connection_index, call.pending, convert_response(call), Clock::now());
      } else {
        driver_.fail_call(call.connection_index, call.pending, "outcome_unknown");
      }
      calls_.erase(call.position);
    }
    return true;
  }

  void abandon_calls() override {
    cancel_calls();
    while (!calls_.empty()) poll_connections({});
  }

  PacketCounts count_packets() const override { return {}; }

 private:
  struct Call : UnaryCall<etcd::Response> {
    std::list<Call>::iterator position;
    std::uint32_t connection_index = 0;
    PendingCall pending;
    std::int64_t known_revision = 0;  ///< Of the account, when the call started.
  };

  void cancel_calls() {
    for (Call& call : calls_) call.context.TryCancel();
  }

  /// Returns the ledger's response, or no bytes if the call has missed an update that had already finished.
  crpc::ByteView convert_response(const Call& call) {
    const ledger::Request& request = call.pending.request;
    std::int64_t revision = 0;
    if (request.operation != ledger::Operation::kLookup) {
      revision = call.response.header().revision();
      if (revision == call.known_revision) return {};
    } else if (!call.response.entries().empty()) {
      if (decode_account(call.response.entries(0)) != request.account) return {};
      revision = call.response.entries(0).mod_revision();
    }
    if (revision < call.known_revision) return {};
    std::atomic<std::int64_t>& highest = revisions_[request.account];
    for (std::int64_t known = highest; known < revision && !highest.compare_exchange_weak(known, revision);) {
    }
    return encoder_.encode_fields(ledger::Response{request.call_id, request.account}, request.response_bytes);
  }

  LoadDriver& driver_;
  const PrimaryWatcher& watcher_;
  Revisions& revisions_;
  std::size_t leader_index_;
  grpc::CompletionQueue queue_;
  /// By connection and replica.
  std::vector<std::vector<Channel>> channels_;
  std::list<Call> calls_;
  ledger::MessageEncoder encoder_;
};

/// Returns how many accounts lack an update that a response has shown.
std::uint64_t audit_accounts(const std::vector<Channel>& channels, const PrimaryWatcher& watcher,
                             const Revisions& revisions) {
  etcd::Request request;
  request.set_key("0");
  request.set_value_or_range_end(":");  // It follows the digits.
  std::optional<etcd::Response> response;
  // A read fails if the leader changes meanwhile.
  for (int attempt_count = 0; !response; ++attempt_count) {
    if (attempt_count == kMaxAuditAttempts)
      throw crpc::Error(fmt::format("etcd did not return the accounts in {} attempts", attempt_count));
    if (attempt_count > 0) std::this_thread::sleep_for(std::chrono::seconds(1));
    response = call_blocking<etcd::Response>(channels[watcher.get_primary_index()], kRangeMethod, request,
                                             std::chrono::seconds(10));
  }
  std::vector<std::int64_t> stored_revisions(revisions.size());
  for (const etcd::KeyValue& entry : response->entries()) {
    if (const auto account = decode_account(entry)) stored_revisions.at(*account) = entry.mod_revision();
  }
  std::uint64_t wrong_count = 0;
  for (std::size_t account = 0; account < revisions.size(); ++account) {
    if (stored_revisions[account] < revisions[account]) ++wrong_count;
  }
  return wrong_count;
}

nlohmann::json run_load(const ledger::LoadOptions& options, const std::vector<std::string>& replicas) {
  const std::vector<Channel> channels = open_channels(replicas);
  const PrimaryWatcher watcher(replicas.size(),
                               [&](std::size_t index) -> std::optional<PrimaryWatcher::Primary> {
                                 const auto status = call_blocking<etcd::StatusResponse>(
                                     channels[index], kStatusMethod, {}, std::chrono::milliseconds(250));
                                 if (!status || status->leader() != status->header().member_id())
                                   return std::nullopt;
                                 return PrimaryWatcher::Primary{status->raft_term(), index};
                               });
  Revisions revisions(options.workload.account_count);
  nlohmann::json result = run_load_threads(options, [&](LoadDriver& driver) {
    return std::make_unique<EtcdClient>(driver, replicas, watcher, revisions);
  });
  result["wrong_accounts"] = audit_accounts(channels, watcher, revisions);
  return result;
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  return bench::run_replicated_peer_program("The ledger's calls on etcd", bench::run_load, argc, argv);
}
