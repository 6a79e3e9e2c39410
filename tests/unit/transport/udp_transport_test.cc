#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <thread>

#include "endpoint/environment.h"
#include "unit/transport/transport_fixture.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

bool has_ipv6_loopback() {
  const FileDescriptor descriptor(socket(AF_INET6, SOCK_DGRAM, 0));
  SocketAddress address{};
  const socklen_t length = encode_socket_address(Address::resolve("[::1]:0"), address);
  return bind(descriptor.get(), &address.generic, length) == 0;
}

void expect_round_trip(TestSocket& client, TestSocket& server, const Address& destination) {
  client.transport.validate_destination(destination);
  client.send_batch(destination, "request");
  const auto batches = server.wait_for_batch();
  ASSERT_EQ(batches.size(), 1U);
  EXPECT_EQ(batches[0].source.is_ipv4(), destination.is_ipv4());
  server.send_batch(batches[0].source, "aabbc", 2);
  EXPECT_THAT(client.receive_datagrams(3), ElementsAre("aa", "bb", "c"));
}

// A child that is forked in a destructor or a signal handler can reach the end of a poll.
TEST(UdpTransport, ForkedChildSendsNothing) {
  TestSocket sender("127.0.0.1:0");
  TestSocket receiver("127.0.0.1:0");
  const pid_t child = fork();
  if (child == 0) {
    sender.send_batch(receiver.get_address(), "child");
    syscall(SYS_exit_group, 0);  // In _exit, ThreadSanitizer would report the parent's threads as leaked.
  }
  int status = -1;
  waitpid(child, &status, 0);
  ASSERT_EQ(status, 0);
  sender.send_batch(receiver.get_address(), "parent");
  EXPECT_THAT(receiver.receive_datagrams(1), ElementsAre("parent"));
}

TEST(UdpTransport, KeepsDatagramBoundariesWithAndWithoutOffload) {
  std::string text;
  Datagrams expected;
  for (std::size_t index = 0; index < kMaxBatchDatagrams; ++index) {
    text += expected.emplace_back(index + 1 < kMaxBatchDatagrams ? 1000 : 7, static_cast<char>(index));
  }
  expected.emplace_back("last");
  for (const bool send_offload : {false, true}) {
    for (const bool receive_offload : {false, true}) {
      TestSocket sender("127.0.0.1:0", SocketApi::get_default(), {.offload = send_offload});
      TestSocket receiver("127.0.0.1:0", SocketApi::get_default(), {.offload = receive_offload});
      sender.transport.send_batches({{{receiver.get_address(), as_bytes(text), 1000},
                                      {receiver.get_address(), as_bytes("last"), 1000}}});
      EXPECT_EQ(receiver.receive_datagrams(expected.size()), expected);

      sender.send_batch(receiver.get_address(), "aabb", 2);
      const auto batches = receiver.wait_for_batch();
      ASSERT_FALSE(batches.empty());
      EXPECT_EQ(as_text(batches[0].bytes), send_offload && receive_offload ? "aabb" : "aa");
    }
  }
}

TEST(UdpTransport, ClientReachesBothIpVersions) {
  if (!has_ipv6_loopback()) GTEST_SKIP() << "::1 is not configured";
  TestSocket client("");
  for (const char* listen : {"127.0.0.1:0", "[::1]:0"}) {
    TestSocket server(listen);
    expect_round_trip(client, server, server.get_address());
    expect_round_trip(server, client, {.ip = server.get_address().ip, .port = client.get_address().port});
  }
}

TEST(UdpTransport, WildcardSocketCanReplyFromTheDialledAddress) {
  for (const std::string listen : {"0.0.0.0:0", "[::]:0"}) {
    if (listen == "[::]:0" && !has_ipv6_loopback()) continue;
    TestSocket server(listen);
    TestSocket client;
    const Address dialled{.ip = Address::resolve("127.0.0.2:0").ip, .port = server.get_address().port};
    client.send_batch(dialled, "request");
    const auto requests = server.wait_for_batch();
    ASSERT_EQ(requests.size(), 1U);
    server.transport.send_batches({{{requests[0].source, as_bytes("ab"), 1, requests[0].destination}}});
    const auto replies = client.wait_for_batch();
    ASSERT_EQ(replies.size(), 1U);
    EXPECT_EQ(replies[0].source, dialled);
  }
}

TEST(UdpTransport, FurtherSourcePortSendsAndReceivesUntilItIsClosed) {
  TestSocket client("");
  TestSocket server;
  const std::uint16_t port = client.transport.open_source_port();
  const std::array<OutgoingBatch, 2> batches{
      {{server.get_address(), as_bytes("a"), 1, {.port = port}}, {server.get_address(), as_bytes("b"), 1}}};
  client.transport.send_batches(batches);
  EXPECT_THAT(server.receive_datagrams(2), ElementsAre("a", "b"));

  server.send_batch({.ip = server.get_address().ip, .port = port}, "reply");
  pollfd request{.fd = client.transport.get_source_port_descriptor(), .events = POLLIN};
  ASSERT_EQ(poll(&request, 1, 10000), 1);
  const auto replies = client.wait_for_batch(0);
  ASSERT_EQ(replies.size(), 1U);
  EXPECT_EQ(replies[0].destination.port, port);

  client.transport.close_source_port(port);
  client.transport.send_batches(batches);
  EXPECT_THAT(server.receive_datagrams(1), ElementsAre("b"));
}

TEST(SocketGroup, SteersByThreadIndexEvenAfterAMemberIsDestroyed) {
  constexpr std::size_t kSocketCount = 3;
  const auto group = std::make_shared<SocketGroup>(kSocketCount);
  std::vector<std::unique_ptr<TestSocket>> members(kSocketCount);
  for (auto& member : members)
    member = std::make_unique<TestSocket>("127.0.0.1:0", SocketApi::get_default(), Tuning{}, group.get());
  const Address address = members[0]->get_address();
  members[0].reset();
  TestSocket client;
  for (const std::size_t index : {1, 2, 4, 5, 253, 254}) {
    const std::string datagram{'x', static_cast<char>(index)};
    client.send_batch(address, datagram + datagram, datagram.size());
    EXPECT_THAT(members[index % kSocketCount]->receive_datagrams(2), ElementsAre(datagram, datagram));
  }

  const auto second_group = std::make_shared<SocketGroup>(kSocketCount);
  EXPECT_THAT([&] { TestSocket(address.to_string(), SocketApi::get_default(), {}, second_group.get()); },
              ThrowsErrorWith("Address already in use"));
}

/// Runs `before_sharing` once, when the port is free between the exclusive bind and the shared ones.
struct SandboxSocketApi final : ScriptedSocketApi {
  SandboxSocketApi() { has_steering = shares_bound_ports = false; }

  int open_socket(int family) override {
    if (++open_count == 3 && before_sharing) before_sharing();
    return ScriptedSocketApi::open_socket(family);
  }

  int open_count = 0;
  std::function<void()> before_sharing;
};

void open_sandboxed_group(const Address& address) {
  SandboxSocketApi api;
  const TestSocket member(address.to_string(), api, {}, std::make_shared<SocketGroup>(2).get());
}

TEST(SocketGroup, OwnsItsPortOnAKernelThatNeitherSteersNorSharesABoundPort) {
  SandboxSocketApi api;
  const auto group = std::make_shared<SocketGroup>(2);
  TestSocket first("127.0.0.1:0", api, {.socket_buffer_bytes = 200000}, group.get());
  TestSocket second("127.0.0.1:0", api, {.socket_buffer_bytes = 200000}, group.get());
  EXPECT_THAT(first.log, ElementsAre(::testing::HasSubstr("SO_ATTACH_REUSEPORT_CBPF failed")));
  ASSERT_EQ(second.get_address(), first.get_address());
  TestSocket().send_batch(first.get_address(), "a");
  Datagrams datagrams;
  for (int round = 0; round < 5000 && datagrams.empty(); ++round) {
    for (TestSocket* member : {&first, &second}) append_datagrams(member->wait_for_batch(1), datagrams);
  }
  EXPECT_THAT(datagrams, ElementsAre("a"));
  EXPECT_THAT([&] { open_sandboxed_group(first.get_address()); }, ThrowsErrorWith("Address already in use"));
}

TEST(SocketGroup, SecondServerCannotJoinWhileTheFirstBindsAgain) {
  const Address address = TestSocket().get_address();
  SandboxSocketApi api;
  api.before_sharing = [&] {
    EXPECT_THAT([&] { open_sandboxed_group(address); }, ThrowsErrorWith("Address already in use"));
  };
  const TestSocket member(address.to_string(), api, {}, std::make_shared<SocketGroup>(2).get());
  EXPECT_EQ(api.open_count, 4);
}

TEST(UdpTransport, RefusedSourceAddressIsLoggedOnce) {
  ScriptedSocketApi api;
  api.select_send_error = [](const msghdr&) { return EINVAL; };
  TestSocket server("0.0.0.0:0", api);
  const TestSocket client;
  const OutgoingBatch batch{client.get_address(), as_bytes("a"), 1, {Address::resolve("127.0.0.9:0").ip}};
  server.transport.send_batches({{batch, batch}});
  EXPECT_THAT(server.log, ElementsAre(::testing::HasSubstr(" from 127.0.0.9:")));
}

TEST(UdpTransport, WorksOnAKernelWithoutIpv6OffloadOrTimestamps) {
  ScriptedSocketApi api;
  api.has_ipv6 = false;
  api.has_offload = false;
  api.has_timestamps = false;
  TestSocket client("", api);
  TestSocket server("127.0.0.1:0", api);
  expect_round_trip(client, server, server.get_address());
  EXPECT_EQ(api.segmented_attempt_count, 0U);
  EXPECT_THAT([&] { client.transport.validate_destination(Address::resolve("[::1]:7")); },
              ThrowsErrorWith("cannot send to [::1]:7 from 0.0.0.0:"));
  EXPECT_THAT([&] { TestSocket("[::1]:0", api); }, ThrowsErrorWith("cannot open a UDP socket for [::1]:0"));
}

TEST(UdpTransport, RefusesABusyPortAndDestinationPortZero) {
  const TestSocket first;
  const std::string address = first.get_address().to_string();
  EXPECT_THAT([&] { TestSocket{address}; }, ThrowsErrorWith(address + ": Address already in use"));
  EXPECT_THAT([&] { first.transport.validate_destination(Address::resolve("127.0.0.1:0")); },
              ThrowsErrorWith("from 1 to 65535"));
}

TEST(UdpTransport, ArrivalTimeExcludesTimeInTheReceiveQueue) {
  TestSocket socket;
  // The kernel enables timestamps asynchronously; until then it stamps a datagram when it is read.
  bool has_queueing_delay = false;
  for (int attempt = 0; attempt < 1000 && !has_queueing_delay; ++attempt) {
    const TimePoint send_time = get_steady_time();
    socket.send_batch(socket.get_address(), "a");
    std::this_thread::sleep_for(5ms);
    const TimePoint read_time = get_steady_time();
    const auto batches = socket.wait_for_batch();
    ASSERT_EQ(batches.size(), 1U);
    ASSERT_GE(batches[0].arrival_time, send_time);
    ASSERT_LE(batches[0].arrival_time, get_steady_time());
    has_queueing_delay = batches[0].arrival_time < read_time - 4ms;
  }
  EXPECT_TRUE(has_queueing_delay);
}

TEST(UdpTransport, CountsAnEmptyDatagramAsMalformed) {
  TestSocket socket;
  SocketAddress address{};
  const socklen_t length = encode_socket_address(socket.get_address(), address);
  ASSERT_EQ(sendto(socket.transport.get_file_descriptor(), "", 0, 0, &address.generic, length), 0);
  socket.send_batch(socket.get_address(), "a");
  EXPECT_THAT(socket.receive_datagrams(1), ElementsAre("a"));
  EXPECT_EQ(socket.statistics.datagrams_malformed, 1U);
}

TEST(UdpTransport, CappedBufferWarnsOnceAndHoldsItsStatedCapacity) {
  ScriptedSocketApi api;
  api.max_buffer_bytes = 212992;
  TestSocket receiver("127.0.0.1:0", api, Tuning{});
  TestSocket sender("127.0.0.1:0", api, Tuning{});
  EXPECT_THAT(receiver.log, ElementsAre(AllOf(HasSubstr("212992"), HasSubstr("net.core.rmem_max=4194304"))));
  EXPECT_THAT(sender.log, ElementsAre());

  const std::string datagram(1472, 'x');
  const std::size_t datagram_count = receiver.transport.get_receive_capacity() / datagram.size();
  EXPECT_GE(datagram_count, 92U);
  for (std::size_t index = 0; index < datagram_count; ++index) {
    sender.send_batch(receiver.get_address(), datagram, datagram.size());
  }
  EXPECT_EQ(receiver.receive_datagrams(datagram_count).size(), datagram_count);
}

TEST(UdpTransport, CountsReceiveBufferOverflows) {
  TestSocket sender;
  TestSocket receiver("127.0.0.1:0", SocketApi::get_default(), {.socket_buffer_bytes = 16384});
  Datagrams received;
  for (std::size_t round = 1; round <= 2; ++round) {
    for (int index = 0; index < 199; ++index) sender.send_batch(receiver.get_address(), "burst");
    for (auto batches = receiver.wait_for_batch(); !batches.empty(); batches = receiver.wait_for_batch(50)) {
      append_datagrams(batches, received);
    }
    // The kernel reports drops with the next datagram that it queues.
    sender.send_batch(receiver.get_address(), "report");
    append_datagrams(receiver.wait_for_batch(), received);
    EXPECT_LT(received.size(), round * 200);
    EXPECT_EQ(received.size() + receiver.statistics.kernel_receive_drops, round * 200);
  }
}

/// Reports `queued_count` messages of `message_bytes` without writing to the buffers.
struct BackloggedSocketApi final : SocketApi {
  int receive_messages(int /*descriptor*/, std::span<mmsghdr> messages) override {
    const std::size_t count = std::min(messages.size(), queued_count);
    queued_count -= count;
    for (mmsghdr& message : messages.first(count)) {
      message.msg_len = message_bytes;
      message.msg_hdr.msg_controllen = 0;
    }
    return count > 0 ? static_cast<int>(count) : -EAGAIN;
  }

  std::size_t queued_count = 0;
  unsigned message_bytes = 0;
};

TEST(UdpTransport, AdaptsTheBatchSizeToTheBacklog) {
  BackloggedSocketApi api;
  TestSocket socket("127.0.0.1:0", api);
  const auto list_batch_sizes = [&](std::size_t message_count, unsigned message_bytes) {
    api.queued_count = message_count;
    api.message_bytes = message_bytes;
    std::vector<std::size_t> sizes;
    while (const std::size_t size = socket.wait_for_batch(0).size()) sizes.push_back(size);
    return sizes;
  };
  EXPECT_THAT(list_batch_sizes(93, 1400), ElementsAre(4, 8, 16, 32, 32, 1));
  EXPECT_THAT(list_batch_sizes(12, 65000), ElementsAre(4, 4, 4));
  EXPECT_THAT(list_batch_sizes(1, 100), ElementsAre(1));
  EXPECT_THAT(list_batch_sizes(3, 100), ElementsAre(1, 2));
  EXPECT_THAT(list_batch_sizes(3, 100), ElementsAre(3));
}

TEST(UdpTransport, UnusedReceiveBuffersAreNotResident) {
  TestSocket socket;
  socket.send_batch(socket.get_address(), "a");
  const auto batches = socket.wait_for_batch();
  ASSERT_EQ(batches.size(), 1U);
  constexpr std::size_t kBufferBytes = UdpReceiver::kMaxReadMessages * 65536;
  std::vector<unsigned char> page_flags(kBufferBytes / static_cast<std::size_t>(getpagesize()));
  ASSERT_EQ(mincore(const_cast<std::byte*>(batches[0].bytes.data()), kBufferBytes, page_flags.data()), 0);
  EXPECT_EQ(std::count(page_flags.begin(), page_flags.end(), 1), 1);
}

TEST(OpenTransport, InjectsFaultsIntoReceivedDatagramsOnly) {
  TestSocket peer;
  Statistics statistics;
  const auto transport = Environment{}.take_transport(
      {.listen = "127.0.0.1:0", .faults = {.loss = 1}, .log = [](LogLevel, std::string_view) {}}, statistics);
  const OutgoingBatch batch{peer.get_address(), as_bytes("ab"), 1};
  transport->send_batches({&batch, 1});
  EXPECT_THAT(peer.receive_datagrams(2), ElementsAre("a", "b"));

  peer.send_batch(transport->get_local_address(), "abc", 1);
  const TimePoint deadline = get_steady_time() + 10s;
  while (statistics.injected_drops < 3 && get_steady_time() < deadline) {
    transport->receive_batches(get_steady_time());
  }
  EXPECT_EQ(statistics.injected_drops, 3U);
}

}  // namespace
}  // namespace crpc::detail
