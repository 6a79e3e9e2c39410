// Audits the datagrams on one network interface without forwarding them. Replicas tell their clients each
// other's addresses, so a relay cannot stand between them.

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <iostream>

#include "relay/datagram_auditor.h"

namespace chaos {
namespace {

/// The IPv4 packets that an interface sends and receives, in that order. It must not use segmentation
/// offload.
class PacketRing {
 public:
  /// With `is_forwarded`, it has only the packets that a promiscuous bridge forwards between other hosts, and
  /// otherwise none of those.
  PacketRing(const std::string& interface, bool is_forwarded)
      : descriptor_(socket(AF_PACKET, SOCK_DGRAM, 0)) {
    // The other packets must not fill the ring.
    std::array<sock_filter, 4> instructions{
        {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OTHERHOST, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, is_forwarded ? kFrameBytes : 0),
         BPF_STMT(BPF_RET | BPF_K, is_forwarded ? 0 : kFrameBytes)}};
    const sock_fprog filter{instructions.size(), instructions.data()};
    const int version = TPACKET_V2;
    const tpacket_req layout{kBlockBytes, kFrameBytes * kFrameCount / kBlockBytes, kFrameBytes, kFrameCount};
    // Only ETH_P_ALL has the packets that are sent.
    const sockaddr_ll address{.sll_family = AF_PACKET,
                              .sll_protocol = htons(ETH_P_ALL),
                              .sll_ifindex = static_cast<int>(if_nametoindex(interface.c_str()))};
    const bool is_bound =
        address.sll_ifindex != 0 &&
        setsockopt(descriptor_, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0 &&
        setsockopt(descriptor_, SOL_PACKET, PACKET_VERSION, &version, sizeof version) == 0 &&
        setsockopt(descriptor_, SOL_PACKET, PACKET_RX_RING, &layout, sizeof layout) == 0 &&
        bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
    if (is_bound)
      frames_ = mmap(nullptr, std::size_t{kFrameBytes} * kFrameCount, PROT_READ | PROT_WRITE, MAP_SHARED,
                     descriptor_, 0);
    if (frames_ == MAP_FAILED) throw fmt::system_error(errno, "cannot capture on '{}'", interface);
  }

  int get_descriptor() const { return descriptor_; }
  /// Whether the ring has overflowed. No later packet is passed on, because an audit needs all of them.
  bool has_lost_packets() const { return has_lost_packets_; }

  template <class HandlePacket>
  void read_packets(const HandlePacket& handle_packet) {
    for (;; frame_index_ = (frame_index_ + 1) % kFrameCount) {
      char* const frame = static_cast<char*>(frames_) + frame_index_ * kFrameBytes;
      auto& header = *reinterpret_cast<tpacket2_hdr*>(frame);
      const std::atomic_ref status(header.tp_status);
      if ((status & TP_STATUS_USER) == 0) return;
      has_lost_packets_ |= (status & TP_STATUS_LOSING) != 0;
      const auto& link = *reinterpret_cast<const sockaddr_ll*>(frame + TPACKET_ALIGN(sizeof header));
      if (!has_lost_packets_ && link.sll_protocol == htons(ETH_P_IP))
        handle_packet(std::string_view(frame + header.tp_net, header.tp_snaplen));
      status = TP_STATUS_KERNEL;
    }
  }

 private:
  static constexpr unsigned kFrameBytes = 2048;
  static constexpr unsigned kFrameCount = 1 << 17;
  static constexpr unsigned kBlockBytes = 1 << 16;

  int descriptor_;
  void* frames_ = MAP_FAILED;
  std::size_t frame_index_ = 0;
  bool has_lost_packets_ = false;
};

int run_command_line(int argc, char** argv) {
  CLI::App app("Audits the datagrams between the clients on this host and their servers");
  app.footer(
      "It prints a line when it is ready. At the end of input it prints its findings as JSON and exits.");
  AuditContext context;
  std::string interface;
  std::uint16_t port = 0;
  bool is_forwarded = false;
  app.add_option("--interface", interface, "Interface of the clients")->required();
  CLI::App* const traffic = app.add_option_group("traffic")->require_option(1);
  traffic->add_option("--port", port, "Port of every server");
  traffic->add_flag("--forwarded", is_forwarded,
                    "Audit instead what this promiscuous bridge forwards between other hosts, on any port");
  app.add_option("--key-log-file", context.key_log_path, "The CRPC_KEY_LOG_FILE of the servers")->required();
  app.add_option("--slots", context.max_slots, "The clients' slots per session");
  app.add_option("--credits", context.max_credits, "The clients' credits per session");
  CLI11_PARSE(app, argc, argv);

  PacketRing ring(interface, is_forwarded);
  std::cout << "capturing" << std::endl;
  std::map<std::uint64_t, DatagramAuditor> auditors_by_server_ip;
  const auto audit_packet = [&](std::string_view packet) {
    // An IPv4 header without options, and a UDP header.
    ByteReader reader(packet);
    const bool is_udp = reader.read_bytes(12)[9] == IPPROTO_UDP;
    if (!is_udp) return;
    const std::uint64_t source_ip = reader.read_integer(4);
    const std::uint64_t destination_ip = reader.read_integer(4);
    const std::string_view datagram = packet.substr(28);
    const bool is_from_server =
        is_forwarded ? !is_client_datagram(datagram) : reader.read_integer(2) == htons(port);
    if (!is_forwarded && !is_from_server && reader.read_integer(2) != htons(port)) return;
    context.now = std::chrono::steady_clock::now();
    auditors_by_server_ip.try_emplace(is_from_server ? source_ip : destination_ip, context)
        .first->second.audit_datagram(datagram);
    context.events.clear();
  };
  std::array<pollfd, 2> descriptors{{{STDIN_FILENO, POLLIN, 0}, {ring.get_descriptor(), POLLIN, 0}}};
  while (descriptors[0].revents == 0) {
    poll(descriptors.data(), descriptors.size(), -1);
    ring.read_packets(audit_packet);
  }
  context.findings.counts["capture_overflows"] = ring.has_lost_packets() ? 1 : 0;
  std::cout << nlohmann::json(context.findings) << '\n';
  return 0;
}

}  // namespace
}  // namespace chaos

int main(int argc, char** argv) try {
  return chaos::run_command_line(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "chaos-tap: {}\n", error.what());
  return 2;
}
