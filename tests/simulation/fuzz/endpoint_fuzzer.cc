// Runs a client and a server in virtual time. The input selects the application's actions and edits the
// datagrams of both directions. An edited datagram gets a valid tag again, so each endpoint faces a
// peer that has the key and breaks the protocol.

#include <algorithm>
#include <deque>
#include <vector>

#include "crpc/testing.h"
#include "simulation/datagram_cipher.h"
#include "simulation/fuzz/frame_generator.h"
#include "simulation/fuzz/require.h"
#include "simulation/resumption_role.h"

namespace crpc::fuzz {
namespace {

using namespace std::chrono_literals;
using Bytes = std::vector<std::byte>;

enum Method : MethodId { kEcho, kLargeResponse, kDeferred, kFailing, kUnregistered, kMethodCount };

constexpr std::size_t kMaxMessageBytes = 40'000;
constexpr Duration kMaxTimeout = 20ms;
constexpr std::uint32_t kKeyCount = 3;
constexpr std::size_t kMaxActionCount = 64;
constexpr std::uint64_t kMaxPollCount = 200'000;
constexpr std::array<std::byte, kMaxMessageBytes + 1> kPayload{};

ClusterKey make_key(std::uint32_t index = 0) { return {{static_cast<std::byte>(1 + index)}}; }

class EndpointPair {
 public:
  explicit EndpointPair(ByteView input) : input_(input) {
    for (std::uint32_t index = 0; index < kKeyCount; ++index) cipher_.add_key(make_key(index));
    simulation_.set_send_filter(
        [this](const testing::Datagram& datagram) { return filter_datagram(datagram); });
  }

  void run_input() {
    for (Session& session : sessions_) open_session(session);
    for (std::size_t count = 0; count < kMaxActionCount && !input_.is_empty(); ++count) run_action();
    deferred_calls_.clear();
    advance_time(kMaxTimeout + 1ms);
    check_completions();
    client_.stop();
    advance_time(1ms);
    deferred_calls_.clear();
    advance_time(200s);
    const Statistics& statistics = server_.get_endpoint().get_statistics();
    require_property(
        statistics.server_memory_bytes + statistics.server_connections + statistics.deferred_calls == 0,
        "the server frees everything after its client has gone");
    check_completions();
  }

 private:
  testing::NodeOptions get_node_options() const {
    return {.credentials = is_insecure_ ? Credentials::make_insecure() : Credentials(make_key()),
            .limits = {.max_message_bytes = kMaxMessageBytes,
                       .max_response_memory_bytes = kMaxMessageBytes,
                       .max_server_memory_bytes = 2 * kMaxMessageBytes,
                       .max_deferred_calls = 4,
                       .max_connections = 4,
                       .max_unconfirmed_connections = 2},
            .tuning = {.mtu = (flags_ & 2) != 0 ? 576U : 1500U},
            .log = [](LogLevel, std::string_view) {},
            .service_name = (flags_ & 4) != 0 ? "shard/1" : ServiceName::make_unnamed()};
  }

  void register_methods(Endpoint& endpoint) {
    for (const MethodId method : {MethodId{kEcho}, kNamedMethod})
      endpoint.register_method(method, [](ServerCall call) { call.respond(call.request()); });
    endpoint.register_method(kLargeResponse,
                             [](ServerCall call) { call.respond(ByteView(kPayload).first(6000)); });
    endpoint.register_method(kDeferred,
                             [this](ServerCall call) { deferred_calls_.push_back(std::move(call)); });
    endpoint.register_method(kFailing, [address = endpoint.get_local_address()](ServerCall call) {
      call.request().empty() ? call.redirect(address) : call.fail("failure");
    });
  }

  void open_session(Session& session) {
    const std::uint32_t bits = input_.read_byte();
    const bool uses_resumption = (flags_ & 8) != 0;
    const bool is_second = &session == &sessions_[1];
    session = client_.open_session(
        server_,
        {.slot_count = 1 + (bits & 7),
         .credit_count = (bits & 8) != 0 ? 8U : 0U,
         .pin_incarnation = (bits & 16) != 0,
         .service_name = std::array<ServiceName, 4>{ServiceName::make_unnamed(), ServiceName::make_unnamed(),
                                                    "shard/1", "shard/2"}[(bits >> 5) & 3],
         .connection_index = uses_resumption && is_second ? 1U : 0U});
    if (uses_resumption)
      simulation::set_resumption_role(
          session, is_second ? detail::ResumptionRole::kResumes : detail::ResumptionRole::kKeepsSecrets);
  }

  void submit_call(const Session& session) {
    constexpr std::array<std::size_t, 8> kSizes{
        8, 0, 300, 1400, 1500, 5000, kMaxMessageBytes, kMaxMessageBytes + 1};
    const std::uint32_t bits = input_.read_byte();
    const auto read_result = [](const CallResult& result) {
      require_property(Buffer::copy_from(result.response()).size() <= kMaxMessageBytes,
                       "a response obeys the limit");
      require_property(result.is_ok() == result.get_error_message().empty(),
                       "exactly the failures have a message");
      require_property(!result.get_redirect_address() || result.status == Status::kRedirected,
                       "only a redirect has an address");
    };
    int& completion_count = completion_counts_.emplace_back();
    const std::uint32_t method_bits = input_.read_byte();
    Metadata metadata;
    if (method_bits >= 192) metadata.set("key", as_text(kPayload).substr(0, (method_bits - 192) * 16));
    last_call_id_ = session.call(method_bits % 7 == 0 ? kNamedMethod : method_bits % kMethodCount,
                                 ByteView(kPayload).first(kSizes[bits & 7]),
                                 {.timeout = (bits & 8) != 0 ? 100us : kMaxTimeout,
                                  .priority = static_cast<Priority>((bits >> 5) % 3),
                                  .record_timing = (bits & 16) != 0,
                                  .on_resolution = read_result,
                                  .metadata = metadata},
                                 [&completion_count, read_result](const CallResult& result) {
                                   ++completion_count;
                                   read_result(result);
                                 });
  }

  void change_keys(testing::Node& node) {
    const std::uint32_t bits = input_.read_byte();
    node.set_credentials(is_insecure_
                             ? Credentials::make_insecure()
                             : Credentials({make_key(bits % kKeyCount), make_key(bits / 4 % kKeyCount)}));
  }

  void run_action() {
    const std::uint32_t bits = input_.read_byte();
    Session& session = sessions_[bits >> 7];
    switch (bits & 15) {
      case 0:
        session.cancel(last_call_id_);
        break;
      case 1:
        session.close();
        [[fallthrough]];
      case 2:
        open_session(session);
        break;
      case 3:
        for (ServerCall& call : std::exchange(deferred_calls_, {})) call.respond(call.request());
        break;
      case 4:
        server_.restart();
        break;
      case 5:
        server_.get_endpoint().start_drain();
        break;
      case 6:
        simulation_.set_default_link({.mtu = std::array{9000U, 1280U}[bits >> 7]});
        break;
      case 7:
        change_keys((bits >> 7) != 0 ? server_ : client_);
        break;
      default:
        submit_call(session);
    }
    advance_time(std::array<Duration, 8>{0us, 5us, 10us, 20us, 50us, 100us, 1ms, 5ms}[(bits >> 4) & 7]);
  }

  void advance_time(Duration duration) {
    const Statistics& statistics = server_.get_endpoint().get_statistics();
    const bool is_spinning = simulation_.run_until(
        [&] {
          require_property(statistics.server_memory_bytes <= 2 * kMaxMessageBytes,
                           "server memory obeys the limit");
          require_property(
              !client_.is_running() ||
                  client_.get_endpoint().get_statistics().response_memory_bytes <= kMaxMessageBytes,
              "response memory obeys the limit");
          return simulation_.get_statistics().poll_count > kMaxPollCount;
        },
        duration);
    require_property(!is_spinning, "no endpoint spins");
  }

  void check_completions() const {
    for (const int count : completion_counts_)
      require_property(count == 1, "a call completes once, by its deadline");
  }

  void edit_bytes(Bytes& bytes) {
    std::uint32_t bits = 0;
    do {
      bits = input_.read_byte();
      const std::size_t offset = std::min<std::size_t>(input_.read_byte(), bytes.size());
      const ByteView data = input_.read_bytes(1 + ((bits >> 2) & 31));
      if ((bits & 3) == 0) {
        bytes.insert(bytes.begin() + offset, data.begin(), data.end());
      } else {
        bytes.resize((bits & 3) == 1 ? offset + data.size() : std::max(bytes.size(), offset + data.size()));
        std::copy(data.begin(), data.end(), bytes.begin() + offset);
      }
    } while ((bits & 128) != 0);
  }

  void insert_frames(Bytes& plaintext, bool is_from_client, std::uint32_t frame_count) {
    const std::size_t header_bytes =
        is_from_client ? sizeof(detail::ClientHeader) : sizeof(detail::AckHeader);
    for (; frame_count > 0; --frame_count) {
      const Bytes frame = FrameGenerator(input_).generate_frame(is_from_client);
      plaintext.insert(plaintext.begin() + header_bytes, frame.begin(), frame.end());
    }
  }

  /// An odd `selector` inserts frames. An even one edits bytes and may raise the packet number.
  Bytes edit_datagram(ByteView datagram, std::uint32_t selector) {
    if (auto opened = cipher_.open_datagram(datagram)) {
      Bytes plaintext(opened->plaintext.begin(), opened->plaintext.end());
      if (selector % 2 != 0) {
        insert_frames(plaintext, opened->header.type == detail::DatagramType::kClientData, 1 + selector / 6);
      } else {
        edit_bytes(plaintext);
        opened->header.packet_number = std::min(
            detail::kMaxPacketNumber, opened->header.packet_number + (std::uint64_t{1} << 3 * selector) - 1);
      }
      opened->plaintext = plaintext;
      return cipher_.seal_datagram(*opened);
    }
    Bytes body(datagram.begin(), datagram.end());
    // A data datagram that does not open belongs to a connection whose WELCOME was edited.
    if (datagram.front() >= static_cast<std::byte>(detail::DatagramType::kClientData)) return body;
    body.resize(body.size() - detail::kControlTagBytes);
    edit_bytes(body);
    const detail::KeyId key_id = detail::read_layout<detail::ControlHeader>(datagram)->key_id;
    const detail::ControlTag tag = cipher_.get_key_ring(key_id).compute_tag(key_id, body);
    body.insert(body.end(), tag.begin(), tag.end());
    return body;
  }

  testing::Verdict filter_datagram(const testing::Datagram& datagram) {
    if (simulation::has_type(datagram.bytes, detail::DatagramType::kWelcome)) {
      cipher_.add_connection(*detail::read_layout<detail::Welcome>(datagram.bytes));
    }
    const std::uint32_t bits = input_.read_byte();
    if ((bits & 1) != 0) {
      simulation_.inject_datagram(
          {datagram.source, datagram.destination, edit_datagram(datagram.bytes, bits >> 4)},
          (bits & 8) != 0 ? 200us : 9us);
    }
    if ((bits & 2) != 0) simulation_.inject_datagram(datagram, 300us);
    return (bits & 4) != 0 ? testing::Verdict::kDrop : testing::Verdict::kForward;
  }

  InputReader input_;
  std::uint32_t flags_ = input_.read_byte();
  bool is_insecure_ = (flags_ & 1) != 0;
  simulation::DatagramCipher cipher_{is_insecure_};
  std::deque<int> completion_counts_;
  CallId last_call_id_ = 1;
  testing::Simulation simulation_;
  std::vector<ServerCall> deferred_calls_;
  testing::Node& server_ =
      simulation_.add_server([this](Endpoint& endpoint) { register_methods(endpoint); }, get_node_options());
  testing::Node& client_ = simulation_.add_client(get_node_options());
  std::array<Session, 2> sessions_;
};

}  // namespace
}  // namespace crpc::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  crpc::fuzz::EndpointPair(std::as_bytes(std::span(data, size))).run_input();
  return 0;
}
