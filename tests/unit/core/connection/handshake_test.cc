// The encoding of the handshake, and peers of other versions.

#include <boost/algorithm/hex.hpp>

#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

using namespace std::string_literals;

class HandshakeTest : public SimulationTest {
 public:
  /// Returns `datagram` with `parameters` in front of its own, and a valid tag.
  std::string insert_parameters(const RecordedDatagram& datagram, const std::string& parameters) const {
    std::string message = datagram.bytes.substr(0, datagram.bytes.size() - detail::kControlTagBytes);
    message.insert(
        datagram.get_type() == DatagramType::kHello ? sizeof(detail::Hello) : sizeof(detail::Welcome),
        parameters);
    return append_control_tag(message, key);
  }

  /// Returns the server's answers.
  std::vector<RecordedDatagram> send_to_server(const std::string& bytes) {
    datagrams.clear();
    deliver_datagram({client->get_address(), server->get_address(), bytes});
    return datagrams;
  }
};

TEST_F(HandshakeTest, UnknownParametersAreIgnored) {
  start_nodes();
  drop_filter = [this](const RecordedDatagram& datagram) {
    if (datagram.get_type() > DatagramType::kWelcome) return false;
    inject_datagram(
        {datagram.source, datagram.destination, insert_parameters(datagram, "\x70\x02xy\xff\x00\x70\x01z"s)});
    return true;
  };
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 1ms}), HasResponse("a"));
}

TEST_F(HandshakeTest, HelloWithInvalidParametersGetsNoAnswer) {
  start_nodes();
  const ConnectionRequest request(key, 1);
  const RecordedDatagram hello{.bytes = seal_control(request.hello, key, request.parameters)};
  const std::vector<std::string> invalid_parameters{
      "\x70\xff"s,                         // It is longer than the datagram.
      "\x01\x01x"s,                        // The key exchange is too short.
      "\x02\x04wxyz"s,                     // The key ids are repeated.
      "\x02\x24"s + std::string(36, 'k'),  // There are nine key ids.
      "\x03\x01\n"s,                       // The service name has an invalid character.
      "\x03\x41"s + std::string(65, 'n'),  // It is too long.
      "\x04\x01x"s,                        // The retry token is too short.
      "\x00"s};                            // There is no key exchange.
  for (const std::string& parameters : invalid_parameters)
    EXPECT_THAT(send_to_server(insert_parameters(hello, parameters)), IsEmpty());
  EXPECT_THAT(send_to_server(append_control_tag(hello.bytes.substr(0, 112), key)), IsEmpty());
  EXPECT_EQ(get_server_statistics().datagrams_malformed, invalid_parameters.size() + 1);
  EXPECT_EQ(send_to_server(hello.bytes).size(), 1U);
}

TEST_F(HandshakeTest, InvalidKeyExchangeUnderAValidTagCreatesNoConnection) {
  start_nodes();
  ConnectionRequest request(key, 1);
  request.parameters.key_exchange = ConnectionRequest(key, 2).parameters.key_exchange;
  EXPECT_THAT(send_to_server(seal_control(request.hello, key, request.parameters)), IsEmpty());
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
}

TEST_F(HandshakeTest, ProbeUnderAnUnknownKeyDoesNotRevealTheServiceName) {
  start_nodes({.service_name = "secret-shard"});
  detail::Hello hello = ConnectionRequest(other_key, 1).hello;
  hello.purpose = detail::HelloPurpose::kProbeRoute;
  const std::vector<RecordedDatagram> answers =
      send_to_server(seal_control(hello, other_key, {.key_ids = {get_key_id(key)}}));
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_EQ(parse_parameters<detail::Notice>(answers[0]).service_name, "");
}

// Protocol 2 has the same first 56 bytes, and then 25 that are no parameters.
TEST_F(HandshakeTest, HelloOfProtocol2GetsTheNoticeOfThatVersionAndNoConnection) {
  start_nodes({.service_name = "shard"});
  detail::Hello hello = ConnectionRequest(key, 1).hello;
  hello.min_version = hello.max_version = 2;
  const std::vector<RecordedDatagram> answers = send_to_server(append_control_tag(
      std::string(as_text(detail::get_layout_bytes(hello))) + std::string(25, '\xff'), key));
  ASSERT_EQ(answers.size(), 1U);
  const std::string& notice = answers[0].bytes;
  ASSERT_EQ(notice.size(), 63U);
  EXPECT_EQ(notice, append_control_tag(notice.substr(0, 47), key));
  EXPECT_EQ(notice.substr(29, 9), boost::algorithm::unhex("040300000000000000"s));
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
}

TEST_F(HandshakeTest, NoticeOfAnotherVersionFailsTheCallAtOnce) {
  start_nodes();
  drop_datagrams(DatagramType::kHello);
  const TrackedCall& call = submit_call(kEcho, "a");
  const auto hello = parse_control<detail::Hello>(wait_for_datagram());
  const detail::Notice notice{{DatagramType::kNotice, hello.header.key_id},
                              hello.handshake,
                              detail::NoticeReason::kVersionMismatch,
                              2};
  deliver_datagram(
      {server->get_address(), client->get_address(),
       append_control_tag(std::string(as_text(detail::get_layout_bytes(notice))) + "\x05shard", key)});
  EXPECT_THAT(call.completions,
              ElementsAre(match_refusal(Status::kIncompatiblePeer,
                                        "needs protocol version 2, but this endpoint has version 3")));
}

TEST_F(HandshakeTest, OlderServerThatLacksTheFirstKeyIsIncompatible) {
  start_nodes({}, {.credentials = Credentials({other_key, key})});
  // As a server of protocol 2, which reads only the key of a HELLO's header.
  drop_filter = [this](const RecordedDatagram& datagram) {
    const auto hello = parse_control<detail::Hello>(datagram);
    const detail::Notice mismatch{
        {DatagramType::kNotice, get_key_id(key)}, hello.handshake, detail::NoticeReason::kVersionMismatch, 2};
    const detail::Notice rejection{{DatagramType::kNotice, detail::kInsecureKeyId},
                                   hello.handshake,
                                   detail::NoticeReason::kKeyNotAccepted,
                                   std::uint64_t{detail::KeyId{hello.header.key_id}} << 32,
                                   hello.client_id & 0x10};
    inject_datagram({datagram.destination, datagram.source,
                     hello.header.key_id == get_key_id(key)
                         ? seal_control(mismatch, key)
                         : seal_control(rejection, Credentials::make_insecure())});
    return true;
  };
  EXPECT_THAT(run_call(kEcho, ""), match_refusal(Status::kIncompatiblePeer, "needs protocol version 2"));
  EXPECT_EQ(datagrams.size(), 2U);
}

}  // namespace
}  // namespace crpc::test
