// The bare UDP echo: the cost of plain datagram sockets with no protocol. Nothing is retransmitted.

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/udp.h>

#include <algorithm>
#include <deque>

#include "batch_cipher.h"
#include "peer_program.h"
#include "pending_queues.h"
#include "pinned_threads.h"
#include "poller.h"
#include "workload/flags.h"

namespace bench {
namespace {

constexpr std::size_t kMaxMessages = 32;

/// The header and storage of one message that is received and then sent back.
class EchoSlot {
 public:
  void enable_sealing() { cipher_ = std::make_unique<BatchCipher>(); }

  void prepare_receive(msghdr& header) {
    vector_ = make_iovec(payload_);
    header = {.msg_name = &peer_,
              .msg_namelen = sizeof peer_,
              .msg_iov = &vector_,
              .msg_iovlen = 1,
              .msg_control = control_,
              .msg_controllen = sizeof control_};
  }

  /// Turns the UDP_GRO control message of a coalesced batch into a UDP_SEGMENT one.
  void prepare_send(mmsghdr& message) {
    if (cipher_)
      vector_ = make_iovec(cipher_->seal_batch(cipher_->open_batch({payload_.data(), message.msg_len})));
    vector_.iov_len = message.msg_len;
    if (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr)) {
      // The 16-bit segment size is the low half of the little-endian int that is already there.
      control->cmsg_type = UDP_SEGMENT;
      control->cmsg_len = CMSG_LEN(sizeof(std::uint16_t));
    }
  }

 private:
  std::unique_ptr<BatchCipher> cipher_;
  sockaddr_in peer_{};
  iovec vector_{};
  alignas(cmsghdr) char control_[CMSG_SPACE(sizeof(int))]{};
  alignas(64) std::array<std::byte, kMaxBatchBytes> payload_{};
};

/// The path of an idle socket, where the single-message system calls answer sooner. Returns 0 or 1 messages.
std::size_t echo_one_message(const Socket& socket, EchoSlot& slot, mmsghdr& message) {
  const int descriptor = socket.get_descriptor();
  msghdr& header = message.msg_hdr;
  message.msg_len = check_transfer(recvmsg(descriptor, &header, 0), "recvmsg");
  if (message.msg_len == 0) return 0;
  slot.prepare_send(message);
  check_transfer(header.msg_controllen > 0
                     ? sendmsg(descriptor, &header, 0)
                     : sendto(descriptor, header.msg_iov->iov_base, message.msg_len, 0,
                              static_cast<sockaddr*>(header.msg_name), header.msg_namelen),
                 "send");
  return 1;
}

/// The timeout bounds the reaction time to a stop signal.
void enable_blocking(const Socket& socket) {
  const timeval timeout{.tv_usec = 100'000};
  check_result(fcntl(socket.get_descriptor(), F_SETFL, 0), "fcntl");
  check_result(setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout),
               "SO_RCVTIMEO");
}

void echo_datagrams(const Socket& socket, bool busy_poll, bool is_sealed) {
  std::vector<EchoSlot> slots(kMaxMessages);
  if (is_sealed) std::ranges::for_each(slots, &EchoSlot::enable_sealing);
  std::array<mmsghdr, kMaxMessages> messages{};
  for (std::size_t count = kMaxMessages; !is_stop_requested();) {
    for (std::size_t index = 0; index < count; ++index) slots[index].prepare_receive(messages[index].msg_hdr);
    if (count == 0 || !busy_poll) {
      count = echo_one_message(socket, slots[0], messages[0]);
      continue;
    }
    count = check_transfer(recvmmsg(socket.get_descriptor(), messages.data(), kMaxMessages, 0, nullptr),
                           "recvmmsg");
    for (std::size_t index = 0; index < count; ++index) slots[index].prepare_send(messages[index]);
    for (std::size_t index = 0; index < count;) {
      index +=
          check_transfer(sendmmsg(socket.get_descriptor(), &messages[index], count - index, 0), "sendmmsg");
    }
  }
}

void run_echo_server(const ServeOptions& options, bool is_sealed) {
  const Socket socket = Socket::open_udp();
  socket.set_option(SOL_UDP, UDP_GRO, 1);
  socket.bind_address(options.listen_address);
  if (!options.process.busy_poll) enable_blocking(socket);
  print_listening(socket.get_local_address());
  run_pinned_threads(options.process,
                     [&](std::uint32_t) { echo_datagrams(socket, options.process.busy_poll, is_sealed); });
}

/// A small call is one datagram that already holds a valid response. A bulk call goes in GSO batches.
class EchoClient final : public PeerClient {
 public:
  EchoClient(LoadDriver& driver, bool is_sealed)
      : driver_(driver),
        cipher_(is_sealed ? std::make_unique<BatchCipher>() : nullptr),
        segment_payload_bytes_(is_sealed ? BatchCipher::kSegmentPayloadBytes : kSegmentBytes) {
    for (std::uint32_t index = 0; index < driver.get_connection_count(); ++index) {
      flows_.emplace_back(driver.get_server_address(index));
      poller_.add_socket(flows_.back().socket.get_descriptor());
    }
  }

  void send_call(std::uint32_t connection_index, const PendingCall& call) override {
    Flow& flow = flows_[connection_index];
    if (call.request_bytes > segment_payload_bytes_) {
      throw crpc::Error(fmt::format("cannot echo a small call of {} bytes; the limit is {}",
                                    call.request_bytes, segment_payload_bytes_));
    }
    flow.calls.push_back(call);
    flow.calls.back().request.response_bytes = call.request_bytes;
    const ledger::Response response{.call_id = call.request.call_id, .account = call.request.account};
    send_batch(flow, encoder_.encode_fields(response, call.request_bytes));
  }

  void send_bulk(std::uint32_t connection_index, const PendingBulk& bulk) override {
    Flow& flow = flows_[connection_index];
    if (!std::exchange(flow.has_offload, true)) {
      flow.socket.set_option(SOL_UDP, UDP_SEGMENT, kSegmentBytes);
      flow.socket.set_option(SOL_UDP, UDP_GRO, 1);
    }
    flow.bulk_calls.push_back(bulk);
    const crpc::ByteView message = bulk.request->message.get_view();
    const std::size_t batch_bytes = kMaxBatchBytes / kSegmentBytes * segment_payload_bytes_;
    for (std::size_t offset = 0; offset < message.size(); offset += batch_bytes) {
      send_batch(flow, message.subspan(offset, std::min(batch_bytes, message.size() - offset)));
    }
  }

  bool poll_connections(crpc::TimePoint) override {
    bool has_received = false;
    for (const std::uint32_t index : poller_.select_sockets()) {
      const std::size_t size = check_transfer(
          recv(flows_[index].socket.get_descriptor(), buffer_.data(), buffer_.size(), 0), "recv");
      if (size == 0) continue;
      has_received = true;
      crpc::ByteView batch(buffer_.data(), size);
      if (cipher_) batch = cipher_->open_batch(batch);
      if (!match_bulk(index, batch)) match_call(index, batch);
    }
    return has_received;
  }

  void abandon_calls() override {
    for (std::uint32_t index = 0; index < flows_.size(); ++index) flows_[index].fail_all(driver_, index);
  }

  PacketCounts count_packets() const override { return {.sent_count = datagram_count_}; }

 private:
  struct Flow : PendingQueues {
    explicit Flow(std::string_view server_address) { socket.connect_address(server_address); }

    Socket socket = Socket::open_udp();
    bool has_offload = false;
    std::size_t echoed_bytes = 0;  ///< Of the oldest bulk call.
  };

  void send_batch(const Flow& flow, crpc::ByteView bytes) {
    if (cipher_) bytes = cipher_->seal_batch(bytes);
    while (check_transfer(send(flow.socket.get_descriptor(), bytes.data(), bytes.size(), 0), "send") == 0) {
    }
    datagram_count_ += (bytes.size() + kSegmentBytes - 1) / kSegmentBytes;
  }

  /// Returns whether `batch` continues the oldest bulk call.
  bool match_bulk(std::uint32_t index, crpc::ByteView batch) {
    Flow& flow = flows_[index];
    if (flow.bulk_calls.empty()) return false;
    const auto expected = flow.bulk_calls.front().request->message.get_view().subspan(flow.echoed_bytes);
    if (batch.size() > expected.size() || std::memcmp(batch.data(), expected.data(), batch.size()) != 0) {
      return false;
    }
    flow.echoed_bytes += batch.size();
    if (batch.size() == expected.size()) {
      flow.echoed_bytes = 0;
      driver_.finish_bulk(index, pop_oldest(flow.bulk_calls), "ok");
    }
    return true;
  }

  /// Calls older than the echoed one count as lost.
  void match_call(std::uint32_t index, crpc::ByteView datagram) {
    if (!ledger::verify_header(datagram)) return;
    const auto call_id = ledger::load_value<std::uint64_t>(datagram);
    std::deque<PendingCall>& calls = flows_[index].calls;
    while (!calls.empty() && calls.front().request.call_id <= call_id) {
      const PendingCall call = pop_oldest(calls);
      if (call.request.call_id == call_id) {
        driver_.complete_call(index, call, datagram, Clock::now());
      } else {
        driver_.fail_call(index, call, "lost");
      }
    }
  }

  LoadDriver& driver_;
  std::unique_ptr<BatchCipher> cipher_;
  std::size_t segment_payload_bytes_;
  Poller poller_;
  std::deque<Flow> flows_;
  ledger::MessageEncoder encoder_;
  std::uint64_t datagram_count_ = 0;
  alignas(64) std::array<std::byte, kMaxBatchBytes> buffer_{};
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  bool is_sealed = false;
  const auto add_flags = [&](CLI::App& serve, CLI::App& load) {
    serve.get_option("--busy-poll")->description("Never block in the kernel");
    for (CLI::App* command : {&serve, &load}) {
      command->add_flag("--sealed", is_sealed,
                        "Seal and open every datagram as crpc does, under a fixed key");
    }
  };
  return bench::run_peer_program(
      {"The bare UDP echo",
       [&](const bench::ServeOptions& options) { bench::run_echo_server(options, is_sealed); },
       [&](bench::LoadDriver& driver) { return std::make_unique<bench::EchoClient>(driver, is_sealed); },
       add_flags},
      argc, argv);
}
