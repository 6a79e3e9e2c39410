#include "simulation/replication/bank_workload.h"

#include <cmath>
#include <cstring>
#include <random>

namespace crpc::replication::test {
namespace {

constexpr std::string_view kMetadataKey = "tag";

std::string make_metadata_value(const BankRequest& request) {
  std::string value(request.metadata_value_bytes, static_cast<char>('a' + request.operation.call_id % 26));
  return value;
}

std::byte compute_padding_byte(std::uint64_t call_id, std::size_t offset) {
  return static_cast<std::byte>(call_id + offset + (offset >> 8));
}

/// Fills `output` with `header` and the padding of the call `call_id`.
template <class Header>
void write_padded_message(const Header& header, std::uint64_t call_id, std::span<std::byte> output) {
  std::memcpy(output.data(), &header, sizeof(header));
  for (std::size_t offset = sizeof(header); offset < output.size(); ++offset)
    output[offset] = compute_padding_byte(call_id, offset);
}

template <class Header>
Header read_header(ByteView bytes) {
  if (bytes.size() < sizeof(Header)) throw Error("a bank message is truncated");
  Header header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return header;
}

bool has_intact_padding(ByteView bytes, std::size_t header_bytes, std::uint64_t call_id) {
  std::byte difference{};  // Without an early exit, the loop can be vectorized.
  for (std::size_t offset = header_bytes; offset < bytes.size(); ++offset)
    difference |= bytes[offset] ^ compute_padding_byte(call_id, offset);
  return difference == std::byte{};
}

BankRequest decode_bank_request(ByteView bytes) {
  const auto request = read_header<BankRequest>(bytes);
  if (!has_intact_padding(bytes, sizeof(request), request.operation.call_id))
    throw Error("the padding of a bank request is damaged");
  return request;
}

void set_bank_result(Operation& operation, const BankRequest& request, const BankResult& result) {
  const bool is_padded = operation.get_method() != MethodId(kCompactBankMethod);
  write_padded_message(
      result, result.call_id,
      operation.allocate_result(sizeof(result) + (is_padded ? request.response_padding_bytes : 0)));
}

}  // namespace

Buffer encode_bank_request(const BankRequest& request, std::size_t padding_bytes) {
  Buffer bytes(sizeof(request) + padding_bytes);
  write_padded_message(request, request.operation.call_id, {bytes.data(), bytes.size()});
  return bytes;
}

std::optional<BankResult> decode_bank_response(const BankRequest& request, ByteView response) {
  if (response.size() != sizeof(BankResult) + request.response_padding_bytes ||
      !has_intact_padding(response, sizeof(BankResult), request.operation.call_id))
    return std::nullopt;
  return read_header<BankResult>(response);
}

void BankStateMachine::register_methods(Replica& replica) {
  const auto make_prepare = [](std::size_t max_input_bytes) {
    return [max_input_bytes](ServerCall& call, Proposal& proposal) {
      const ByteView input = call.request().first(std::min(max_input_bytes, call.request().size()));
      const BankRequest request = decode_bank_request(call.request());
      if (call.get_metadata().find(kMetadataKey).value_or("") != make_metadata_value(request))
        throw Error("the metadata of a bank request is damaged");
      const bool is_query = request.operation.amount == 0;
      is_query ? proposal.set_query(input) : proposal.set_command(input);
    };
  };
  const auto pad_result = [](ByteView input, ByteView bytes, Responder& responder) {
    const auto result = read_header<BankResult>(bytes);
    responder.respond_in_place(
        sizeof(result) + decode_bank_request(input).response_padding_bytes,
        [&](std::span<std::byte> output) { write_padded_message(result, result.call_id, output); });
  };
  replica.register_method(kCompactBankMethod, make_prepare(sizeof(BankRequest)), {.respond = pad_result});
  replica.register_method(kWholeBankMethod, make_prepare(SIZE_MAX));
  replica.register_command(kCommandBankMethod);
}

void BankStateMachine::apply_command(Operation& command) {
  const BankRequest request = decode_bank_request(command.get_input());
  set_bank_result(command, request, model_.apply_command(request.operation));
  if (on_command_) on_command_(get_commands());
}

void BankStateMachine::run_query(Operation& query) const {
  const BankRequest request = decode_bank_request(query.get_input());
  set_bank_result(query, request, model_.run_query(request.operation));
}

void BankStateMachine::write_snapshot(SnapshotWriter& writer) const {
  writer.write_message(std::uint64_t{get_commands().size()});
  writer.write_bytes(std::as_bytes(std::span(get_commands())));
}

void BankStateMachine::read_snapshot(SnapshotReader& reader) {
  std::vector<BankOperation> commands(reader.read_message<std::uint64_t>());
  reader.read_bytes(std::as_writable_bytes(std::span(commands)));
  model_ = {};
  for (const BankOperation& command : commands) model_.apply_command(command);
}

struct BankWorkload::State : std::enable_shared_from_this<State> {
  /// One life of a client node.
  struct ClientProcess {
    std::size_t index;
    Endpoint& endpoint;
    std::vector<ShardedSession> sessions{};
  };

  State(const crpc::testing::Simulation& owner, const WorkloadOptions& workload_options)
      : simulation(owner), options(workload_options), generator(workload_options.seed) {}

  double draw_fraction() { return static_cast<double>(generator() >> 11) * 0x1p-53; }
  bool draw_event(double probability) { return draw_fraction() < probability; }
  std::size_t draw_index(std::size_t count) { return generator() % count; }
  Duration draw_short_duration() {
    return Duration(static_cast<Duration::rep>(10'000 * std::pow(10'000, draw_fraction())));
  }
  std::size_t draw_padding(bool is_large) {
    return draw_index(is_large && draw_event(0.7) ? options.max_large_bytes : 480);
  }

  void schedule_burst(const std::shared_ptr<ClientProcess>& client) {
    const auto delay = -std::log(1 - draw_fraction()) * options.mean_burst_interval;
    client->endpoint.schedule_task(delay, [self = shared_from_this(), client] {
      if (self->is_stopped) return;
      for (std::size_t count = 1 + self->draw_index(self->options.max_burst_size); count > 0; --count)
        self->submit_call(*client);
      self->schedule_burst(client);
    });
  }

  void submit_call(const ClientProcess& client) {
    const ShardedSession& sharded_session = client.sessions[draw_index(client.sessions.size())];
    const auto shard_index = static_cast<std::uint32_t>(draw_index(sharded_session.get_shard_count()));
    const bool is_large = draw_event(options.large_share);
    const auto amount = static_cast<std::int32_t>(1 + draw_index(100));
    const std::int32_t sign = draw_event(0.5) ? 1 : -1;
    const BankRequest request{
        {calls.size() + 1, static_cast<std::uint32_t>(draw_index(BankModel::kAccountCount)),
         draw_event(options.query_share) ? 0 : sign * amount},
        draw_padding(is_large),
        draw_event(0.1) ? draw_index(100) : 0};
    const Buffer bytes = encode_bank_request(request, draw_padding(is_large));
    const bool skips_prepare = request.operation.amount != 0 && request.metadata_value_bytes == 0;
    const MethodId whole_method = skips_prepare ? kCommandBankMethod : kWholeBankMethod;
    const MethodId method = draw_event(0.5) ? kCompactBankMethod : whole_method;
    CallOptions call_options{draw_event(options.short_timeout_share) ? draw_short_duration()
                                                                     : options.timeout};
    Metadata metadata;
    if (request.metadata_value_bytes > 0) metadata.set(kMetadataKey, make_metadata_value(request));
    call_options.metadata = metadata;
    call_options.record_timing = draw_event(0.02);
    const bool awaits_resolution = draw_event(options.resolution_share);
    const TimePoint now = simulation.get_time();
    calls.push_back({request.operation, shard_index, client.index, now, now + Duration(call_options.timeout),
                     awaits_resolution});
    ++unsettled_count;
    if (awaits_resolution) {
      call_options.on_resolution = [self = shared_from_this(), request](const CallResult& result) {
        self->record_outcome(request, result, true);
      };
    }
    const Session& session = sharded_session.get_shard(shard_index);
    const CallId id = session.call(method, bytes, call_options,
                                   [self = shared_from_this(), request](const CallResult& result) {
                                     self->record_outcome(request, result, false);
                                   });
    if (draw_event(options.cancelled_share))
      client.endpoint.schedule_task(draw_short_duration(), [session, id] { session.cancel(id); });
  }

  void record_outcome(const BankRequest& request, const CallResult& result, bool is_resolution) {
    CallRecord& call = calls[request.operation.call_id - 1];
    (is_resolution ? call.resolutions : call.completions)
        .push_back({simulation.get_time(), result.status, result.execution,
                    decode_bank_response(request, result.response()), result.get_error_message()});
    if (is_resolution || result.execution != Execution::kUnknown || !call.awaits_resolution)
      --unsettled_count;
  }

  const crpc::testing::Simulation& simulation;
  const WorkloadOptions options;
  std::mt19937_64 generator;
  std::vector<CallRecord> calls;
  std::size_t unsettled_count = 0;
  bool is_stopped = false;
};

BankWorkload::BankWorkload(crpc::testing::Simulation& simulation, const ServerName& seeds,
                           const std::string& service, std::uint32_t shard_count,
                           const WorkloadOptions& options)
    : state_(std::make_shared<State>(simulation, options)) {
  for (std::size_t index = 0; index < options.client_count; ++index) {
    const auto start_client = [state = state_, index, seeds, service, shard_count](Endpoint& endpoint) {
      const auto client = std::make_shared<State::ClientProcess>(State::ClientProcess{index, endpoint});
      const ShardedSessionOptions session_options{state->options.session, shard_count};
      while (client->sessions.size() < state->options.sessions_per_client)
        client->sessions.emplace_back(endpoint, seeds, service, session_options);
      state->schedule_burst(client);
    };
    clients_.push_back(&simulation.add_client(options.node, start_client));
  }
}

const std::vector<CallRecord>& BankWorkload::get_calls() const { return state_->calls; }

void BankWorkload::stop_submitting() { state_->is_stopped = true; }

bool BankWorkload::is_settled() const { return state_->unsettled_count == 0; }

}  // namespace crpc::replication::test
