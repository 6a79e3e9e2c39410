#pragma once

#include "core/batch_writer.h"
#include "core/client/sent_item.h"
#include "core/recovery/loss_recovery.h"

namespace crpc::detail {

/// Writes one GSO batch of a client within a part of the congestion window, and records its packets.
class PacketBuilder {
 public:
  /// The batch has at least one datagram, even if `window_bytes` is zero.
  PacketBuilder(BatchWriter& writer, Channel& channel, CongestionController& congestion,
                LossRecovery& recovery, RingQueue<SentItem>& items, const ClientHeader& header,
                TrafficClass traffic_class, std::size_t window_bytes, TimePoint now)
      : writer_(writer),
        pacer_(congestion.get_pacer()),
        recovery_(recovery),
        items_(items),
        header_(header),
        traffic_class_(traffic_class),
        delay_ack_flag_(
            traffic_class == TrafficClass::kBulk && !congestion.is_lossy() ? ClientHeader::kDelayAckFlag : 0),
        reply_datagram_bytes_(channel.get_reply_datagram_bytes()),
        initial_window_bytes_(window_bytes),
        window_bytes_(window_bytes),
        now_(now) {
    header_.window_order |= channel.key_offer_parity;
    header_.backlogged_rate = congestion.take_rate_code();
    writer_.begin_batch(channel, DatagramType::kClientData);
    write_header();
  }

  TimePoint get_time() const { return now_; }
  /// Returns until when the batch has waited for the batch delay or the pacer.
  TimePoint get_paced_time() const { return paced_time_; }
  void set_paced_time(TimePoint time) { paced_time_ = time; }
  Duration get_smoothed_rtt() const { return recovery_.get_rtt().get_smoothed_rtt(); }
  BatchWriter& get_writer() const { return writer_; }
  bool is_empty() const { return writer_.get_used_bytes() == sizeof(ClientHeader); }
  /// Returns the type of the current datagram's first frame. Requires !is_empty().
  FrameType get_first_frame_type() const {
    return static_cast<FrameType>(writer_.get_datagram_start()[sizeof(ClientHeader)]);
  }

  /// Makes room for `byte_count` bytes, if need be in a new datagram. False if the batch or the window is
  /// full.
  bool reserve_bytes(std::size_t byte_count) {
    if (get_free_answer_bytes() == 0) return false;
    return byte_count <= writer_.get_free_bytes() || begin_packet();
  }

  /// Starts a new packet if that one could pull more of `byte_count` bytes than the current one.
  void reserve_pull_bytes(std::size_t byte_count) {
    if (answer_bytes_ > 0 && std::min(byte_count, get_free_answer_bytes()) > get_free_pull_bytes())
      begin_packet();
  }

  /// Starts a new datagram. False if the batch or the window is full.
  bool begin_packet() {
    if (get_cost_bytes() >= window_bytes_ || !writer_.has_datagram_capacity()) return false;
    reinterpret_cast<ClientHeader*>(writer_.get_datagram_start())->window_order |= delay_ack_flag_;
    end_packet(true);
    writer_.begin_datagram();
    write_header();
    return true;
  }

  /// Writes a frame without payload. False if there is no room.
  template <class Frame, class... Fields>
  bool write_frame(const Fields&... fields) {
    if (!reserve_bytes(kFrameBytes<Frame>)) return false;
    writer_.append_frame<Frame>(fields...);
    return true;
  }

  void record_call_timeout(Duration timeout) const { recovery_.record_call_timeout(traffic_class_, timeout); }
  /// Records frames of the current packet whose effect must be checked when it is acked or declared lost.
  void record_item(SentItem::Kind kind, std::uint64_t sequence, Range range) {
    items_.push_back({writer_.get_packet_number(), sequence, range, kind});
  }

  /// Returns how many more bytes the current packet may draw from the server. Short requests with long
  /// answers can exhaust the window within one datagram.
  std::size_t get_free_answer_bytes() const {
    const std::size_t limit = std::max(window_bytes_, reply_datagram_bytes_);
    return limit - std::min(limit, answer_bytes_);
  }
  /// As get_free_answer_bytes, within the limit for the PULL frames and allowances of one packet. Pushed
  /// bytes take from the congestion window, but not from the burst of the opposite direction.
  std::size_t get_free_pull_bytes() const {
    const std::size_t burst_bytes =
        initial_window_bytes_ - std::min(initial_window_bytes_, batch_answer_bytes_);
    const std::size_t unused_bytes = pacer_.get_unused_window();
    const std::size_t free_bytes =
        std::min(burst_bytes, unused_bytes - std::min(unused_bytes, answer_bytes_));
    return std::min(std::max(free_bytes, get_free_answer_bytes()), kMaxPulledBytesPerPacket - answer_bytes_);
  }
  void add_answer_bytes(std::size_t byte_count) {
    answer_bytes_ += byte_count;
    batch_answer_bytes_ += byte_count;
  }
  std::size_t get_batch_answer_bytes() const { return batch_answer_bytes_; }

  void send_batch() {
    end_packet(writer_.get_datagram_count() > 1);
    recovery_.record_suffix(writer_.end_batch(now_));
  }
  /// As send_batch, but discards a batch without frames.
  void send_frames() {
    is_empty() && writer_.get_datagram_count() == 1 ? writer_.discard_batch() : send_batch();
  }

 private:
  /// A packet costs the larger of its size and the expected size of its answers. An empty probe is free.
  std::size_t get_cost_bytes() const {
    return is_empty() ? 0 : std::max(writer_.get_used_bytes(), answer_bytes_);
  }
  void write_header() { new (writer_.append_bytes(sizeof(ClientHeader))) ClientHeader(header_); }
  void end_packet(bool is_in_gso_batch) {
    window_bytes_ -= std::min(window_bytes_, get_cost_bytes());
    recovery_.record_packet(traffic_class_, get_cost_bytes(), now_);
    recovery_.record_shape({static_cast<std::uint16_t>(writer_.get_used_bytes()), is_in_gso_batch});
    answer_bytes_ = 0;
  }

  BatchWriter& writer_;
  const Pacer& pacer_;
  LossRecovery& recovery_;
  RingQueue<SentItem>& items_;
  ClientHeader header_;
  TrafficClass traffic_class_;
  /// For each packet but the last. Under heavy loss, the server would often wait for that in vain.
  std::uint8_t delay_ack_flag_;
  std::size_t reply_datagram_bytes_;
  std::size_t initial_window_bytes_;
  std::size_t window_bytes_;
  std::size_t answer_bytes_ = 0;
  std::size_t batch_answer_bytes_ = 0;
  TimePoint now_;
  TimePoint paced_time_;
};

}  // namespace crpc::detail
