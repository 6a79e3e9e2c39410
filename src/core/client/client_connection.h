#pragma once

#include <boost/intrusive/set.hpp>
#include <optional>

#include "core/client/datagram_builder.h"
#include "core/client/handshake.h"
#include "crpc/connection_info.h"

namespace crpc::detail {

struct BulkTag;
using TimerHook = boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// The lifetime of one outgoing connection, and the decision when it transmits.
class ClientConnection : public TimerHook, public ListHook<BulkTag> {
 public:
  enum class State : std::uint8_t {
    kConnecting,
    kEstablished,
    kRetiring,  ///< Finishes its calls and takes no new ones.
    kClosing,   ///< Repeats CLOSE.
    kClosed,    ///< Holds no call, and can be destroyed.
  };

  /// Becomes the peer's connection for new calls.
  ClientConnection(std::uint64_t id, CoreContext& context, CallTable& calls, Peer& peer);
  ~ClientConnection();

  std::uint64_t get_id() const { return id_; }
  State get_state() const { return state_; }
  Peer& get_peer() const { return peer_; }
  /// Returns null until the connection is established.
  const Channel* get_channel() const { return link_ ? &link_->channel : nullptr; }

  // Each of these takes a datagram whose tag is valid, except handle_data, which verifies it.
  void handle_welcome(const Welcome& welcome, const Address& source, TimePoint arrival_time);
  void handle_notice(const Notice& notice, const Address& source);
  void handle_reset(const Reset& reset, const Address& source);
  void handle_data(const DataHeader& header, ByteView datagram, const Address& source, TimePoint arrival_time,
                   TimePoint now);

  /// Runs the timers that are due and sends at most one train of small frames.
  void run_due_work(TimePoint receive_horizon, TimePoint now);
  /// Returns when run_due_work next has work.
  TimePoint compute_wake_time(TimePoint now) const;
  /// Returns the first transfer that can move now, or null.
  const Transfer* find_sendable_transfer(TimePoint now) const;
  void send_bulk_train(std::size_t max_pull_bytes, TimePoint now);
  /// Returns the response bytes that were pulled and are expected to arrive.
  std::size_t get_pulled_bytes() const;

  /// Returns the end of the batch delay and of the pacing gap before the current train.
  TimePoint get_paced_time() const {
    return std::max(get_batch_end_time(), link_->path.get_departure_time());
  }

  /// Completes a call that holds a slot on this connection, and asks the server to resolve it.
  void abandon_call(Call& call, Status status, const ErrorText& error, TimePoint now);
  /// Explains the timeout of a call that holds a slot on this connection or waits for one.
  ConnectionError explain_timeout(const Call& call) const;
  /// Leaves new calls to another connection, and closes once the current ones are resolved.
  void start_retirement();
  /// Fails the transmitted calls and returns the others to their queues.
  void abort_connection(const ConnectionError& error);
  /// Sends CLOSE and aborts the connection.
  void close_immediately(const ConnectionError& error, TimePoint now);

  ConnectionInfo describe_connection(TimePoint now) const;

  /// Calls that hold a slot on this connection. CallTable maintains it.
  std::size_t slot_holder_count = 0;
  // ConnectionScheduler maintains these.
  TimePoint wake_time = TimePoint::max();
  std::size_t accounted_pull_bytes = 0;

 private:
  /// The parts that exist once the server has answered with WELCOME.
  struct Link {
    Link(ClientConnection& connection, const Channel& opened_channel, const Welcome& welcome,
         Duration initial_rtt);

    Channel channel;
    Path path;
    CallExchange exchange;
    DatagramBuilder builder;
    std::uint64_t incarnation;
    std::uint16_t endpoint_index;
    /// The server does not listen on the dialled address, as behind NAT. Only the source address of its
    /// datagrams then shows that the dialled address leads to it.
    bool is_translated;
    /// Half of the server's idle timeout.
    Duration validity_period;
  };

  /// True while the server cannot have expired the connection.
  bool is_validated(TimePoint now) const;
  bool is_silent() const;
  TimePoint get_batch_end_time() const;
  /// True if queued calls should leave without waiting for the batch delay.
  bool is_batch_complete() const;
  std::size_t compute_train_call_limit() const;
  bool has_queued_calls() const { return state_ == State::kEstablished && !peer_.ready_sessions.empty(); }
  TimePoint get_bulk_time() const;
  bool needs_validation(TimePoint now) const;
  TimePoint compute_small_train_time(TimePoint now) const;
  void run_handshake(TimePoint receive_horizon, TimePoint now);
  void handle_probe_timeout(TimePoint now);
  void send_small_train(TimePoint now);
  void set_state(State state);
  Bottleneck find_bottleneck(TimePoint now) const;

  std::uint64_t id_;
  CoreContext& context_;
  CallTable& calls_;
  Peer& peer_;
  State state_ = State::kConnecting;
  /// Small trains since the last bulk train, while both compete for paced departures.
  std::uint32_t paced_small_train_count_ = 0;
  /// Set from a valid RESET until the server sends data again.
  const ConnectionError* reset_error_ = nullptr;
  TimePoint batch_start_time_;
  Duration batch_delay_{};
  /// Consecutive small trains of the current batch that left ready calls queued.
  std::uint32_t truncated_train_count_ = 0;
  TimePoint last_bulk_time_;
  /// Since when the peer has had no calls, or TimePoint::max().
  TimePoint idle_start_time_ = TimePoint::max();
  std::optional<Link> link_;
  Handshake handshake_;
  Address welcome_source_;
};

}  // namespace crpc::detail
