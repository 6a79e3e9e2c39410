// A peer that has the connection's traffic keys, but not the cluster key that it claims.

#include "core/connection/key_prover.h"
#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

class KeyProofTest : public SimulationTest {
 public:
  static std::string make_offer(const ClusterKey& claimed_key, const ClusterKey& held_key,
                                const detail::ConnectionKeys& keys,
                                detail::Role role = detail::Role::kClient) {
    const detail::KeyProof proof{get_key_id(claimed_key), detail::KeyRing(held_key).compute_key_proof(
                                                              get_key_id(held_key), keys, role)};
    return make_frame<detail::KeyOfferFrame>(as_text(detail::get_layout_bytes(proof)));
  }

  static auto match_choice(const ClusterKey& chosen_key) {
    return ElementsAre(fmt::format("key {}", get_key_id(chosen_key)));
  }

  const ClusterKey new_key{{std::byte{2}}};
};

TEST_F(KeyProofTest, DroppedKeyRunsNoCallUntilAnotherIsProvenForThisConnection) {
  start_nodes();
  const FrameClient other_client(*this);
  FrameClient frame_client(*this);
  const detail::ConnectionKeys& keys = frame_client.get_keys();
  server->set_credentials(new_key);
  std::uint64_t sequence = 0;
  for (const std::string& offer :
       {make_offer(key, key, keys), make_offer(new_key, key, keys),
        make_offer(new_key, new_key, other_client.get_keys()),
        make_offer(new_key, new_key, {keys.receive_key, keys.send_key}, detail::Role::kServer)}) {
    EXPECT_THAT(frame_client.exchange_frames(make_request(sequence++)),
                match_refusal_frame(detail::RefusalReason::kKeyRetired));
    EXPECT_THAT(frame_client.exchange_frames(offer), ElementsAre("key 0"));
  }
  EXPECT_EQ(execution_count, 0U);
  EXPECT_THAT(frame_client.exchange_frames(make_offer(new_key, new_key, keys)), match_choice(new_key));
  EXPECT_THAT(frame_client.exchange_frames(make_request(sequence)), ElementsAre("response a"));
}

TEST_F(KeyProofTest, FalseProofOfAKeyThatTheServerAddsLaterIsRejected) {
  start_nodes();
  FrameClient frame_client(*this);
  frame_client.exchange_frames(make_offer(new_key, key, frame_client.get_keys()));
  server->set_credentials(new_key);
  EXPECT_THAT(frame_client.exchange_frames(make_request(0)),
              match_refusal_frame(detail::RefusalReason::kKeyRetired));
}

TEST_F(KeyProofTest, PacketThatOvertakesAnOfferRunsNothing) {
  start_nodes({.credentials = Credentials({key, new_key})});
  FrameClient frame_client(*this);
  frame_client.client_header.window_order |= detail::ClientHeader::kKeyOfferParityFlag;
  EXPECT_THAT(frame_client.exchange_frames(make_request(0)), IsEmpty());
  EXPECT_THAT(frame_client.exchange_frames(make_offer(new_key, new_key, frame_client.get_keys())),
              match_choice(new_key));
  EXPECT_THAT(frame_client.exchange_frames(make_request(0)), ElementsAre("response a"));
}

TEST_F(KeyProofTest, ClientRejectsItsOwnProofFromTheServer) {
  const detail::KeyRing key_ring(new_key);
  const detail::KeyId key_id = get_key_id(new_key);
  const detail::ConnectionKeys client_keys{{std::byte{1}}, {std::byte{2}}};
  const detail::ConnectionKeys server_keys{client_keys.receive_key, client_keys.send_key};
  for (const detail::Role role : {detail::Role::kClient, detail::Role::kServer}) {
    const bool is_server_proof = role == detail::Role::kServer;
    detail::Channel channel;
    channel.keys = client_keys;
    detail::KeyProver prover(key_ring, channel);
    prover.handle_key_change(TimePoint{});
    prover.prepare_offer();
    EXPECT_FALSE(prover.allows_calls());
    const detail::KeyProof proof{
        key_id, key_ring.compute_key_proof(key_id, is_server_proof ? server_keys : client_keys, role)};
    EXPECT_EQ(prover.handle_reply({}, as_bytes(make_frame<detail::KeyChoiceFrame>("", 1U, proof))),
              is_server_proof);
    EXPECT_EQ(channel.key_id == key_id, is_server_proof);
  }
}

TEST_F(KeyProofTest, ClientThatDropsItsKeySendsNoCallToAServerWithoutTheNewOne) {
  start_nodes();
  connect_session();
  client->set_credentials(new_key);
  const std::string request = make_payload(1000);
  datagrams.clear();
  EXPECT_THAT(run_call(kEcho, request), match_refusal(Status::kAuthenticationFailed, "accepts none"));
  for (const RecordedDatagram& datagram : datagrams) EXPECT_LT(datagram.bytes.size(), request.size());
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
}

}  // namespace
}  // namespace crpc::test
