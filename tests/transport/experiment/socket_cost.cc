// Measures an echo over loopback with different socket options and system calls.
// Build: g++ -std=c++20 -O2 socket_cost.cc -I include -I src libcrpc.a -lfmt -luring
// Usage: socket_cost latency|single|trains FIRST_CPU OPTION,OPTION,...   (uses four CPUs)
#include <liburing.h>
#include <netinet/udp.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

#include "transport/open_transport.h"
#include "transport/socket_address.h"

using namespace crpc;
using namespace crpc::detail;
using namespace std::chrono_literals;

namespace {

constexpr int kBatchSize = 32;
constexpr int kStride = 65536 + 23 * 64;
constexpr int kSegmentSize = 1400;
constexpr int kPeerCount = 75;
constexpr int kRingBufferCount = 256;
std::string option_list;
std::atomic<bool> is_stopped;

bool has_option(const char* name) {
  return option_list.find(std::string(",") + name + ",") != std::string::npos;
}
TimePoint get_time() { return std::chrono::steady_clock::now(); }
void require_success(bool condition, const char* action) {
  if (condition) return;
  perror(action);
  _exit(1);
}
void set_option(int descriptor, int level, int name, int value) {
  require_success(setsockopt(descriptor, level, name, &value, sizeof(value)) == 0, "setsockopt");
}
void pin_thread(int cpu) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  require_success(sched_setaffinity(0, sizeof(cpus), &cpus) == 0, "sched_setaffinity");
}

class VariantTransport final : public Transport {
 public:
  explicit VariantTransport(bool uses_options) : uses_options_(uses_options) {
    descriptor_ = open_socket(0);
    SocketAddress local{};
    socklen_t length = sizeof(local);
    getsockname(descriptor_, &local.generic, &length);
    address_.port = decode_socket_address(local).port;
    send_descriptor_ = is_set("send_socket") ? open_socket(0) : descriptor_;
    if (is_set("epoll")) {
      epoll_event event{.events = EPOLLIN};
      epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, descriptor_, &event);
    }
    for (int index = 0; index < kBatchSize; ++index) reset_header(index);
    const unsigned flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
    if (uring_send_) require_success(io_uring_queue_init(256, &send_ring_, flags) == 0, "io_uring");
    if (uring_receive_) {
      require_success(io_uring_queue_init(256, &receive_ring_, flags) == 0, "io_uring");
      buffer_ring_ = static_cast<io_uring_buf_ring*>(aligned_alloc(4096, 4096));
      memset(buffer_ring_, 0, 4096);
      io_uring_buf_reg registration{.ring_addr = reinterpret_cast<__u64>(buffer_ring_),
                                    .ring_entries = kRingBufferCount};
      require_success(io_uring_register_buf_ring(&receive_ring_, &registration, 0) == 0, "buffer ring");
      for (int index = 0; index < kRingBufferCount; ++index) used_buffers_.push_back(index);
    }
  }

  std::span<const ReceivedTrain> receive_trains(TimePoint) override {
    if (uring_receive_) return receive_from_ring();
    int count = 0;
    mmsghdr& first = receive_headers_[0];
    if (recvfrom_ || recvmsg_) {
      if (recvfrom_) first.msg_hdr.msg_controllen = 0;
      const long size = recvfrom_ ? recvfrom(descriptor_, buffers_, 65536, 0, &received_[0].address.generic,
                                             &first.msg_hdr.msg_namelen)
                                  : recvmsg(descriptor_, &first.msg_hdr, 0);
      first.msg_len = size;
      count = size >= 0;
    } else if (raw_) {
      count = syscall(SYS_recvmmsg, descriptor_, receive_headers_, batch_limit_, 0, nullptr);
    } else {
      count = recvmmsg(descriptor_, receive_headers_, batch_limit_, 0, nullptr);
    }
    if (count <= 0) return {};
    for (int index = 0; index < count; ++index) {
      trains_[index] = {decode_socket_address(received_[index].address),
                        {buffers_ + index * kStride, receive_headers_[index].msg_len},
                        kSegmentSize};
      reset_header(index);
    }
    return {trains_, static_cast<std::size_t>(count)};
  }

  void send_trains(std::span<const OutgoingTrain> trains) override {
    int count = 0;
    for (const OutgoingTrain& train : trains) {
      Storage& storage = sent_[count];
      storage.payload = {const_cast<std::byte*>(train.bytes.data()), train.bytes.size()};
      msghdr& header = send_headers_[count].msg_hdr;
      header = {&storage.address, encode_socket_address(train.destination, storage.address), &storage.payload,
                1};
      if (train.bytes.size() > kSegmentSize || always_gso_) {
        header.msg_control = storage.control;
        header.msg_controllen = CMSG_SPACE(2);
        *CMSG_FIRSTHDR(&header) = {CMSG_LEN(2), SOL_UDP, UDP_SEGMENT};
        const std::uint16_t size = kSegmentSize;
        memcpy(storage.control + CMSG_LEN(0), &size, 2);
      }
      if (connected_) {
        int& descriptor = connected_descriptors_[train.destination.port];
        if (descriptor == 0) {
          descriptor = open_socket(0);
          require_success(connect(descriptor, &storage.address.generic, header.msg_namelen) == 0, "connect");
        }
        header.msg_name = nullptr;
        header.msg_namelen = 0;
        const long size = header.msg_control == nullptr
                              ? send(descriptor, train.bytes.data(), train.bytes.size(), 0)
                              : sendmsg(descriptor, &header, 0);
        require_success(size > 0, "send");
      } else if (sendto_ && header.msg_control == nullptr) {
        require_success(sendto(send_descriptor_, train.bytes.data(), train.bytes.size(), 0,
                               &storage.address.generic, header.msg_namelen) > 0,
                        "sendto");
      } else {
        if (uring_send_) io_uring_prep_sendmsg(io_uring_get_sqe(&send_ring_), send_descriptor_, &header, 0);
        ++count;
      }
    }
    if (count == 0) return;
    if (uring_send_) {
      require_success(io_uring_submit_and_wait(&send_ring_, count) == count, "submit");
      io_uring_cq_advance(&send_ring_, count);
    } else {
      const long result = raw_ ? syscall(SYS_sendmmsg, send_descriptor_, send_headers_, count, 0)
                               : sendmmsg(send_descriptor_, send_headers_, count, 0);
      require_success(result == count, "sendmmsg");
    }
  }

  Address get_local_address() const override { return address_; }
  int get_file_descriptor() const override { return descriptor_; }
  std::size_t get_receive_capacity() const override { return 0; }

 private:
  struct Storage {
    iovec payload;
    SocketAddress address;
    alignas(8) char control[96];
  };

  bool is_set(const char* name) const { return uses_options_ && has_option(name); }

  int open_socket(std::uint16_t port) const {
    const int descriptor = socket(is_set("dual_stack") ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    if (!is_set("no_pmtudisc")) set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
    if (is_set("timestamps")) set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    if (is_set("drop_count")) set_option(descriptor, SOL_SOCKET, SO_RXQ_OVFL, 1);
    if (is_set("no_checksum")) set_option(descriptor, SOL_SOCKET, SO_NO_CHECK, 1);
    set_option(descriptor, SOL_UDP, UDP_GRO, 1);
    set_option(descriptor, SOL_SOCKET, SO_RCVBUF, 4 << 20);
    Address address = Address::resolve(is_set("dual_stack") ? "[::]:0"
                                       : is_set("wildcard") ? "0.0.0.0:0"
                                                            : "127.0.0.1:0");
    address.port = port;
    SocketAddress local{};
    const socklen_t length = encode_socket_address(address, local);
    require_success(bind(descriptor, &local.generic, length) == 0, "bind");
    return descriptor;
  }

  void reset_header(int index) {
    Storage& storage = received_[index];
    storage.payload = {buffers_ + index * kStride, 65536};
    receive_headers_[index].msg_hdr = {&storage.address, sizeof(storage.address), &storage.payload, 1,
                                       storage.control,  sizeof(storage.control)};
  }

  std::span<const ReceivedTrain> receive_from_ring() {
    auto* entries = reinterpret_cast<io_uring_buf*>(buffer_ring_);
    for (std::size_t index = 0; index < used_buffers_.size(); ++index) {
      io_uring_buf& entry = entries[(buffer_ring_->tail + index) % kRingBufferCount];
      entry.addr = reinterpret_cast<__u64>(buffers_ + used_buffers_[index] * kStride);
      entry.len = 65536;
      entry.bid = used_buffers_[index];
    }
    io_uring_buf_ring_advance(buffer_ring_, used_buffers_.size());
    used_buffers_.clear();
    msghdr* layout = &receive_headers_[0].msg_hdr;
    if (!is_armed_) {
      io_uring_sqe* entry = io_uring_get_sqe(&receive_ring_);
      io_uring_prep_recvmsg_multishot(entry, descriptor_, layout, 0);
      entry->flags |= IOSQE_BUFFER_SELECT;
      entry->buf_group = 0;
      is_armed_ = true;
    }
    if (io_uring_cq_ready(&receive_ring_) == 0) io_uring_submit_and_get_events(&receive_ring_);
    std::size_t count = 0;
    io_uring_cqe* completion = nullptr;
    while (count < kBatchSize && io_uring_peek_cqe(&receive_ring_, &completion) == 0) {
      if ((completion->flags & IORING_CQE_F_MORE) == 0) is_armed_ = false;
      if (completion->res > 0) {
        const int index = used_buffers_.emplace_back(completion->flags >> IORING_CQE_BUFFER_SHIFT);
        auto* output = reinterpret_cast<io_uring_recvmsg_out*>(buffers_ + index * kStride);
        trains_[count++] = {
            decode_socket_address(*static_cast<SocketAddress*>(io_uring_recvmsg_name(output))),
            {static_cast<std::byte*>(io_uring_recvmsg_payload(output, layout)), output->payloadlen},
            kSegmentSize};
      }
      io_uring_cqe_seen(&receive_ring_, completion);
    }
    return {trains_, count};
  }

  const bool uses_options_;
  const bool recvfrom_ = is_set("recvfrom"), recvmsg_ = is_set("recvmsg"), sendto_ = is_set("sendto");
  const bool uring_send_ = is_set("uring_send"), uring_receive_ = is_set("uring_receive");
  const bool connected_ = is_set("connected"), always_gso_ = is_set("always_gso"),
             raw_ = is_set("raw_syscall");
  const int batch_limit_ = is_set("batch1") ? 1 : is_set("batch4") ? 4 : kBatchSize;
  Address address_ = Address::resolve("127.0.0.1:0");
  int descriptor_, send_descriptor_;
  std::vector<int> connected_descriptors_ = std::vector<int>(connected_ ? 65536 : 0);
  std::byte* buffers_ = static_cast<std::byte*>(aligned_alloc(64, kRingBufferCount* kStride));
  mmsghdr receive_headers_[kBatchSize], send_headers_[4 * kBatchSize];
  Storage received_[kBatchSize], sent_[4 * kBatchSize];
  ReceivedTrain trains_[kBatchSize];
  io_uring send_ring_, receive_ring_;
  io_uring_buf_ring* buffer_ring_ = nullptr;
  std::vector<int> used_buffers_;
  bool is_armed_ = false;
};

std::unique_ptr<Transport> open_variant() {
  if (!has_option("library")) return std::make_unique<VariantTransport>(true);
  // The loss is too rare to stall the closed loop, but takes the whole loss-only path.
  return open_transport({.listen = "127.0.0.1:0",
                         .faults = {.loss = has_option("faults") ? 1e-15 : 0},
                         .log = [](LogLevel, std::string_view) {}},
                        *new Statistics);
}

void run_server(int cpu, std::atomic<std::uint16_t>& port, bool is_timed) {
  pin_thread(cpu);
  const auto transport = open_variant();
  port = transport->get_local_address().port;
  std::vector<OutgoingTrain> replies;
  Duration receive_time{}, send_time{};
  double train_count = 0;
  const TimePoint start = get_time() + 10ms;
  TimePoint now = get_time();
  while (!is_stopped) {
    if (is_timed) now = get_time();
    replies.clear();
    for (const ReceivedTrain& train : transport->receive_trains(now))
      replies.push_back({train.source, train.bytes, train.segment_size});
    if (replies.empty()) continue;
    const TimePoint received = is_timed ? get_time() : now;
    transport->send_trains(replies);
    if (!is_timed || now < start) continue;
    receive_time += received - now;
    send_time += get_time() - received;
    train_count += replies.size();
  }
  // Nanoseconds per train: wall time, receive, send.
  if (is_timed)
    printf("%.0f %.0f %.0f\n", (now - start).count() / train_count, receive_time.count() / train_count,
           send_time.count() / train_count);
}

/// Each peer keeps two trains in flight. A train repeats its datagram count in every byte.
void run_peers(int cpu, Address server, unsigned max_datagrams) {
  pin_thread(cpu);
  std::vector<std::vector<std::byte>> payloads;
  for (unsigned count = 1; count <= max_datagrams; ++count)
    payloads.emplace_back(count * kSegmentSize - 200, std::byte(count));
  unsigned seed = cpu;
  const auto send_request = [&](Transport& peer) {
    const OutgoingTrain train{server, payloads[rand_r(&seed) % max_datagrams], kSegmentSize};
    peer.send_trains({&train, 1});
  };
  std::vector<std::unique_ptr<Transport>> peers;
  for (int index = 0; index < kPeerCount / 3; ++index) {
    send_request(*peers.emplace_back(std::make_unique<VariantTransport>(false)));
    send_request(*peers.back());
  }
  while (!is_stopped) {
    for (auto& peer : peers) {
      for (const ReceivedTrain& train : peer->receive_trains({})) {
        if (train.bytes.size() % kSegmentSize != kSegmentSize - 200) {
          fprintf(stderr, "%zu bytes from port %d; the server has port %d\n", train.bytes.size(),
                  train.source.port, server.port);
          if (train.source != server) continue;
        }
        require_success(as_text(train.bytes) == as_text(payloads.at(train.bytes.size() / kSegmentSize)),
                        "wrong echo");
        send_request(*peer);
      }
    }
  }
}

void measure_latency(int cpu, Address server) {
  pin_thread(cpu);
  const auto transport = open_variant();
  std::vector<long> samples;
  samples.reserve(1 << 20);
  for (std::array<std::uint64_t, 8> payload{}; !is_stopped; ++payload[0]) {
    const TimePoint start = get_time();
    const OutgoingTrain request{server, std::as_bytes(std::span(payload)), kSegmentSize};
    transport->send_trains({&request, 1});
    std::span<const ReceivedTrain> trains;
    while (trains.empty() && !is_stopped) trains = transport->receive_trains(start);
    samples.push_back((get_time() - start).count());
    require_success(trains.empty() || as_text(trains[0].bytes) == as_text(request.bytes), "wrong echo");
  }
  std::sort(samples.begin(), samples.end());
  printf("%ld %ld\n", samples[samples.size() / 2], samples[samples.size() * 99 / 100]);
}

}  // namespace

int main(int argument_count, char** arguments) {
  require_success(argument_count == 4, "expected three arguments");
  const std::string shape = arguments[1];
  const int cpu = std::stoi(arguments[2]);
  option_list = std::string(",") + arguments[3] + ",";
  // Grows the descriptor table now; with several threads that takes an RCU grace period.
  dup2(STDOUT_FILENO, 1000);
  std::atomic<std::uint16_t> port = 0;
  std::vector<std::jthread> threads;
  threads.emplace_back(run_server, cpu, std::ref(port), shape != "latency");
  Address server = Address::resolve("127.0.0.1:0");
  while ((server.port = port) == 0) std::this_thread::sleep_for(1ms);
  if (shape == "latency") {
    threads.emplace_back(measure_latency, cpu + 2, server);
  } else {
    for (int index = 1; index <= 3; ++index)
      threads.emplace_back(run_peers, cpu + index, server, shape == "trains" ? 3 : 1);
  }
  std::this_thread::sleep_for(shape == "latency" ? 20ms : 40ms);
  is_stopped = true;
}
