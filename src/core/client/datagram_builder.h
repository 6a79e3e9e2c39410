#pragma once

#include <boost/container/static_vector.hpp>

#include "core/client/call_exchange.h"

namespace crpc::detail {

/// Packs the frames of one connection into trains, within its window and its sessions' credits.
class DatagramBuilder {
 public:
  DatagramBuilder(CoreContext& context, CallTable& calls, Peer& peer, ClientConnection& connection,
                  std::uint64_t connection_id, std::uint64_t incarnation, Channel& channel, Path& path,
                  CallExchange& exchange)
      : context_(context),
        writer_(context.writer),
        calls_(calls),
        peer_(peer),
        connection_(connection),
        connection_id_(connection_id),
        incarnation_(incarnation),
        channel_(channel),
        path_(path),
        exchange_(exchange) {}

  /// Sends one train: retransmissions, then up to `max_call_count` queued calls, then releases.
  /// Returns whether it had anything to send.
  bool send_small_train(std::size_t max_call_count, TimePoint now);
  /// Sends one train of pushed fragments and pulls; the pulls ask for at most `max_pull_bytes`.
  void send_bulk_train(std::size_t max_pull_bytes, TimePoint now);
  /// Sends one datagram outside the window, with copies of the oldest unanswered frames or empty.
  void send_probe(bool copies_frames, TimePoint now);
  void send_close(TimePoint now);

  /// Returns the transfer that send_bulk_train would serve first, or null if none can move.
  Transfer* find_sendable_transfer() const;
  std::uint64_t get_last_sequence() const { return last_sequence_; }

 private:
  /// The state of send_bulk_train. The budgets are in fragments.
  struct BulkTrain {
    std::uint32_t fragment_budget;
    std::uint32_t pull_budget;
    /// Pushes whose short last fragment is already charged, and waits to share a datagram with others.
    boost::container::static_vector<Transfer*, kMaxBatchDatagrams> tails;
  };

  void begin_train(TrafficClass traffic_class, std::size_t window_bytes, TimePoint now);
  void end_packet();
  void end_train();
  /// Makes room for `byte_count` bytes, if need be in a new datagram. False if the train or the window
  /// is full.
  bool reserve_bytes(std::size_t byte_count);
  bool begin_next_datagram();
  /// As reserve_bytes, and writes the OPEN frame that the session may need.
  bool reserve_call_frame(ClientSession& session, std::size_t byte_count);
  template <class Frame, class... Fields>
  void write_frame(ByteView payload, const Fields&... fields);

  bool write_resend_queue();
  void write_queued_calls(std::size_t max_call_count);
  void write_releases();
  /// Fails `call`, postpones it, starts its transfer or writes its request. False if there is no room.
  bool admit_call(Call& call);
  void admit_large_request(Call& call);
  void record_first_transmission(Call& call);
  void write_early_pull(Call& call);
  void write_request(const Call& call);
  /// Writes the request, POLL or CANCEL that the state of `call` asks for.
  bool write_repetition(Call& call);
  void write_fragment(const Call& call, std::uint32_t index);
  void write_pull(const Call& call, FragmentRange range);
  /// Returns false once the train is full.
  bool write_transfer(Transfer& transfer, BulkTrain& train);
  /// Pushes one fragment or pulls up to `max_count`. Returns their number, or zero if there is no room.
  std::uint32_t write_next_fragments(Transfer& transfer, std::uint32_t max_count);
  void write_tails(BulkTrain& train);
  bool write_probe_copy(const SentItem& item);

  CoreContext& context_;
  TrainWriter& writer_;
  CallTable& calls_;
  Peer& peer_;
  ClientConnection& connection_;
  std::uint64_t connection_id_;
  std::uint64_t incarnation_;
  Channel& channel_;
  Path& path_;
  CallExchange& exchange_;
  /// One counter serves every slot of the connection, since gaps are legal.
  std::uint64_t last_sequence_ = 0;
  std::uint32_t bulk_train_count_ = 0;

  // Of the open train.
  TimePoint now_;
  TrafficClass traffic_class_ = TrafficClass::kSmall;
  std::size_t window_bytes_ = 0;
  // Of the open datagram.
  std::size_t answer_bytes_ = 0;
  bool has_new_call_ = false;
};

}  // namespace crpc::detail
