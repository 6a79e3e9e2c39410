#include <benchmark/benchmark.h>

#include <random>
#include <vector>

#include "core/server/resumption_table.h"
#include "crypto/key_ring.h"
#include "crypto/noise_handshake.h"
#include "crypto/packet_protector.h"
#include "util/entropy.h"

namespace crpc::detail {
namespace {

/// Seals one datagram per iteration, each under a uniformly random one of `keys` traffic keys.
void seal_packets(benchmark::State& state) {
  PacketProtector protector(/*is_insecure=*/state.range(0) != 0);
  const std::vector<std::byte> header(16);
  const std::vector<std::byte> plaintext(state.range(1));
  std::vector<std::byte> output(plaintext.size() + protector.get_tag_bytes());
  std::vector<ConnectionKeys> keys(state.range(2));
  for (ConnectionKeys& entry : keys) fill_from_system_entropy(entry.send_key);
  std::mt19937 generator(1);
  std::uniform_int_distribution<std::size_t> index(0, keys.size() - 1);
  std::uint64_t packet_number = 0;
  while (state.KeepRunning()) {
    protector.seal_packet(keys[index(generator)], ++packet_number, header, plaintext, output.data());
  }
}
BENCHMARK(seal_packets)
    ->ArgNames({"insecure", "bytes", "keys"})
    ->ArgsProduct({{0, 1}, {96, 500, 1440}, {1}})
    ->ArgsProduct({{0}, {500}, {150, 1200, 10000, 200000}});

/// Opens one datagram per iteration. A forged one has the packet number of another key phase.
void open_packets(benchmark::State& state) {
  PacketProtector protector(/*is_insecure=*/false);
  const std::vector<std::byte> header(16);
  std::vector<std::byte> plaintext(state.range(0));
  std::vector<std::byte> sealed(plaintext.size() + protector.get_tag_bytes());
  const bool is_forged = state.range(1) != 0;
  ConnectionKeys keys;
  fill_from_system_entropy(keys.send_key);
  keys.receive_key = keys.send_key;
  protector.seal_packet(keys, 1, header, plaintext, sealed.data());
  const std::uint64_t packet_number = is_forged ? 1 << kKeyPhaseShift : 1;
  while (state.KeepRunning()) {
    if (protector.open_packet(keys, packet_number, header, sealed, plaintext.data()) == is_forged) {
      state.SkipWithError("open_packet returned the wrong result");
    }
  }
}
BENCHMARK(open_packets)->ArgNames({"bytes", "forged"})->ArgsProduct({{96, 500, 1440}, {0, 1}});

void compute_control_tags(benchmark::State& state) {
  const KeyRing ring(ClusterKey::generate());
  const std::vector<std::byte> message(96);
  while (state.KeepRunning()) benchmark::DoNotOptimize(ring.compute_tag(ring.get_key_ids()[0], message));
}
BENCHMARK(compute_control_tags);

/// Both sides of one key exchange.
void run_key_exchanges(benchmark::State& state) {
  const X25519Value ephemeral_key = ClusterKey::generate().bytes;
  while (state.KeepRunning()) {
    NoiseHandshake client({}, {});
    NoiseHandshake server({}, {});
    server.read_message(client.write_message(ephemeral_key).value());
    client.read_message(server.write_message(ephemeral_key).value());
    benchmark::DoNotOptimize(client.derive_connection_keys(Role::kClient));
    benchmark::DoNotOptimize(server.derive_connection_keys(Role::kServer));
  }
}
BENCHMARK(run_key_exchanges);

/// As run_key_exchanges, for both sides of a resumption.
void run_resumptions(benchmark::State& state) {
  const KeyRing key_ring(ClusterKey::generate());
  const Hello hello{.header = {DatagramType::kHello, key_ring.get_key_ids().front()}};
  const EntropySource entropy = fill_from_system_entropy;
  SecretTree secrets({});
  ResumptionTable table;
  table.add_connection(1, {});
  while (state.KeepRunning()) {
    const std::uint32_t index = secrets.get_first_index();
    Resumption client(*secrets.derive_secret(index), key_ring, hello.header.key_id, hello.handshake);
    secrets.erase_secret(index);
    Resumption server = table.accept_request(client.write_request(1, index), hello, key_ring).value();
    const KeyExchangeMessage answer = server.write_answer(entropy);
    benchmark::DoNotOptimize(client.verify_answer(answer));
    benchmark::DoNotOptimize(client.derive_keys(answer, Role::kClient));
    benchmark::DoNotOptimize(server.derive_keys(answer, Role::kServer));
  }
}
BENCHMARK(run_resumptions);

}  // namespace
}  // namespace crpc::detail
