#pragma once

#include <map>
#include <memory>
#include <optional>

#include "core/admission/response_memory.h"
#include "core/batch_writer.h"
#include "core/congestion/batch_delay_controller.h"
#include "core/congestion/bulk_delay_controller.h"
#include "core/congestion/link_meter.h"
#include "core/congestion/pull_pacer.h"
#include "core/connection/answer_delay_log.h"
#include "core/path/path_error_log.h"
#include "core/path/source_port_pool.h"
#include "core/recovery/burst_tracker.h"
#include "core/server/security_reporter.h"
#include "crpc/options.h"
#include "crypto/key_ring.h"
#include "util/block_pool.h"
#include "util/clock.h"
#include "util/entropy.h"
#include "util/exception_text.h"
#include "util/fork_detector.h"
#include "wire/handshake_parameters.h"

namespace crpc::detail {

class ResumptionSource;
class ThreadContext;

/// Holds the plaintext of any datagram.
struct alignas(64) PlaintextBuffer {
  std::array<std::byte, kMaxMtu> bytes;
};

/// What the client and server halves of an endpoint share. The clock, the entropy source and the sink
/// are injected, so the core is deterministic.
class CoreContext {
 public:
  /// `endpoint_options` and `endpoint_statistics` outlive the context. The `sharer_count` sockets of one
  /// server thread divide the cache of freed blocks.
  CoreContext(const EndpointOptions& endpoint_options, Statistics& endpoint_statistics,
              DatagramSink& endpoint_sink, std::shared_ptr<const Clock> endpoint_clock,
              EntropySource entropy_source, std::size_t sharer_count = 1);

  /// Authenticates a data datagram and returns its plaintext, which is in `output`. Counts and rejects a
  /// forged datagram.
  std::optional<ByteView> open_datagram(Channel& channel, const DataHeader& header, ByteView datagram,
                                        PlaintextBuffer& output);
  /// Counts and rejects an authentic packet that was received before. The caller marks it as received.
  bool accept_packet(const Channel& channel, std::uint64_t packet_number);

  /// Returns the body of a control datagram whose tag is valid under a key of the ring or under
  /// kInsecureKeyId; the caller checks which. Counts and rejects any other datagram.
  template <class Body>
  const Body* open_control(ByteView datagram) {
    return verify_control(datagram, sizeof(Body)) ? read_layout<Body>(datagram) : nullptr;
  }

  /// Sends `message` with its tag under the key that its ControlHeader names.
  void send_control(const LocalAddress& source, const Address& destination, ByteView message) {
    if (destination.port == 0) return;  // The route of a name without addresses.
    writer.write_control(source, destination, message,
                         key_ring.compute_tag(read_layout<ControlHeader>(message)->key_id, message));
  }
  /// `body` is a Hello, Welcome or Notice.
  template <class Body>
  void send_handshake_message(const LocalAddress& source, const Address& destination, const Body& body,
                              const HandshakeParameters& parameters) {
    const ControlMessage message = encode_handshake_message(get_layout_bytes(body), parameters);
    send_control(source, destination, {message.data(), message.size()});
  }

  /// Runs application code. An exception is logged, because it must not unwind through the core.
  template <class Function>
  [[gnu::always_inline]] void run_callback(Function&& function) const {
    fork_detector.exit_if_inherited();
    ++callback_count;
    try {
      const ForkGuard fork_guard;
      function();
    } catch (...) {
      log_callback_exception();
    }
  }

  /// Returns the controller of the batch delay that keeps the client's own thread from falling behind.
  BatchDelayController& get_client_delay_controller();

  const EndpointOptions& options;
  /// Checked before application code runs, for a fork outside a ForkGuard, as in the destructor of a capture.
  const ForkDetector fork_detector;
  /// Counts the invocations of run_callback.
  mutable std::uint64_t callback_count = 0;
  Statistics& statistics;
  std::shared_ptr<const Clock> clock;
  EntropySource entropy;
  KeyRing key_ring;
  PacketProtector protector;
  BatchWriter writer;
  BlockPool pool;
  /// Of the outgoing and of the incoming connections.
  LinkMeterPort client_link;
  LinkMeterPort server_link;
  /// Of the responses that the endpoint pulls, and of the transfers that it serves.
  BulkDelayController client_bulk_delay;
  BulkDelayController server_bulk_delay;
  PullPacer pull_pacer;
  BurstTracker bursts;
  DatagramSink& sink;
  SourcePortPool source_ports;
  PathErrorLog path_errors;
  AnswerDelayLog answer_delays;
  Address listen_address;
  /// Gives Hello::client_id. The ConnectionPool draws it, and the threads of a Client all take that of the
  /// first.
  std::uint64_t client_id = 0;
  SecurityReporter security{*this};
  /// Server: the thread that runs the engine.
  ThreadContext* thread = nullptr;
  /// Server: counts the connections of each key.
  StatisticsTable<KeyStatistics>* key_statistics = &statistics.keys;
  /// Maintained by ResumptionSource.
  std::multimap<Address, ResumptionSource*> resumption_sources;
  /// Maintained by ProbeBackoff.
  int silent_peer_count = 0;
  ResponseMemory response_memory{
      {options.limits.max_response_memory_bytes, statistics.response_memory_bytes}};
  /// The endpoint competes for time with the thread's other endpoints. False for simulated machines.
  bool shares_thread = false;

 private:
  bool verify_control(ByteView datagram, std::size_t body_bytes);
  [[gnu::cold]] void log_callback_exception() const;

  BatchDelayController client_delay_controller_{Duration::max()};
};

static_assert(sizeof(Reset) + kControlTagBytes <= kMinClientDatagramBytes, "no amplification");

}  // namespace crpc::detail
