#include "core/client/datagram_builder.h"

#include <algorithm>

#include "core/client/client_connection.h"

namespace crpc::detail {
namespace {

/// Calls that one session sends before the next ready session has its turn.
constexpr std::uint32_t kCallsPerSessionTurn = 32;
/// Every n-th bulk train serves the oldest transfer first, so that no priority starves.
constexpr std::uint32_t kOldestTransferPeriod = 8;
/// While the window allows it, bulk waits for this many fragments, so that trains stay efficient.
constexpr std::size_t kMinBulkTrainFragments = 32;

/// Returns the number of fragments that `transfer` has waiting and has credits for. A lost fragment
/// still holds its credit.
std::uint32_t count_sendable_fragments(const Transfer& transfer) {
  const FragmentScheduler& scheduler = transfer.scheduler;
  const std::uint32_t own_credit_count = scheduler.get_outstanding_count() == 0 ? 1 : 0;
  return scheduler.get_lost_count() +
         std::min(scheduler.get_unsent_count(),
                  own_credit_count + transfer.call.session->get_free_shared_credits());
}

/// True if the only fragment that `transfer` has waiting is the tail, or last fragment, of a request.
bool is_tail_next(const Transfer& transfer) {
  return transfer.scheduler.get_unsent_count() == 1 && transfer.scheduler.get_lost_count() == 0 &&
         transfer.call.state == CallState::kPushing;
}

std::size_t get_tail_bytes(const Call& call, std::size_t fragment_bytes) {
  return (call.request_bytes - 1) % fragment_bytes + 1;
}

/// True if padding the tail to a full datagram would add much to the size of the request.
bool is_tail_packable(const Call& call, std::size_t fragment_bytes) {
  return call.request_bytes <= kShortTransferFragments * fragment_bytes &&
         2 * get_tail_bytes(call, fragment_bytes) < fragment_bytes;
}

}  // namespace

void DatagramBuilder::begin_train(TrafficClass traffic_class, std::size_t window_bytes, TimePoint now) {
  now_ = now;
  traffic_class_ = traffic_class;
  window_bytes_ = window_bytes;
  writer_.begin_train(channel_, DatagramType::kClientData);
}

void DatagramBuilder::end_packet() {
  const std::size_t cost_bytes = std::max(writer_.get_used_bytes(), std::exchange(answer_bytes_, 0));
  window_bytes_ -= std::min(window_bytes_, cost_bytes);
  path_.record_packet(traffic_class_, cost_bytes, now_);
  if (std::exchange(has_new_call_, false)) ++context_.statistics.call_datagrams_sent;
}

void DatagramBuilder::end_train() {
  end_packet();
  path_.record_suffix(writer_.end_train(now_));
}

inline bool DatagramBuilder::reserve_bytes(std::size_t byte_count) {
  // Short requests with long answers can exhaust the window within one datagram.
  if (answer_bytes_ >= window_bytes_ && answer_bytes_ >= channel_.max_plaintext_bytes) return false;
  return byte_count <= writer_.get_free_bytes() || begin_next_datagram();
}

bool DatagramBuilder::begin_next_datagram() {
  if (std::max(writer_.get_used_bytes(), answer_bytes_) >= window_bytes_ || !writer_.has_datagram_capacity())
    return false;
  end_packet();
  writer_.begin_datagram();
  return true;
}

template <class Frame, class... Fields>
inline void DatagramBuilder::write_frame(ByteView payload, const Fields&... fields) {
  encode_frame<Frame>(writer_.append_bytes(kFrameBytes<Frame> + payload.size()), payload, fields...);
}

inline bool DatagramBuilder::reserve_call_frame(ClientSession& session, std::size_t byte_count) {
  if (session.opened_connection_id == connection_id_) return reserve_bytes(byte_count);
  if (!reserve_bytes(kFrameBytes<OpenFrame> + byte_count)) return false;
  if (std::exchange(session.open_datagram_serial, writer_.get_datagram_serial()) !=
      writer_.get_datagram_serial()) {
    write_frame<OpenFrame>({}, session.index, session.generation, session.get_slot_limit(),
                           session.get_credit_limit());
  }
  return true;
}

bool DatagramBuilder::send_small_train(std::size_t max_call_count, TimePoint now) {
  begin_train(TrafficClass::kSmall, path_.get_free_window(TrafficClass::kSmall), now);
  // Overdue releases go first, or a full window would postpone them for ever.
  if (now >= exchange_.release_time) write_releases();
  if (write_resend_queue()) write_queued_calls(max_call_count);
  // Releases that are not due start no train. The first fragment of a request that was just admitted
  // usually implies them.
  if (writer_.get_used_bytes() == 0) return false;
  write_releases();
  end_train();
  return true;
}

bool DatagramBuilder::write_resend_queue() {
  for (auto& queue = exchange_.resend_queue; !queue.empty(); queue.pop_front()) {
    Call* call = exchange_.find_call(queue.front());
    if (call == nullptr || (call->state != CallState::kRequested && call->state != CallState::kQuerying))
      continue;
    if (!write_repetition(*call)) return false;
    path_.record_item({queue.front(), call->state == CallState::kRequested ? SentItem::Kind::kRequest
                                                                           : SentItem::Kind::kQuery});
  }
  return true;
}

void DatagramBuilder::write_queued_calls(std::size_t max_call_count) {
  const std::uint64_t max_sequence = last_sequence_ + max_call_count;
  while (!peer_.ready_sessions.empty()) {
    ClientSession& session = peer_.ready_sessions.front();
    for (std::uint32_t count = 0; count < kCallsPerSessionTurn && is_linked<ReadyTag>(session); ++count) {
      if (last_sequence_ == max_sequence || !admit_call(*session.get_ready_call())) {
        if (count > 0) peer_.rotate_ready_sessions(session);
        return;
      }
    }
    peer_.rotate_ready_sessions(session);
  }
}

void DatagramBuilder::write_releases() {
  for (auto& queue = exchange_.release_queue; !queue.empty(); queue.pop_front()) {
    if (exchange_.is_release_implied(queue.front())) continue;
    if (kFrameBytes < ReleaseFrame >> writer_.get_free_bytes() &&
        (now_ < exchange_.release_time || !begin_next_datagram()))
      return;
    write_frame<ReleaseFrame>({}, queue.front());
    path_.record_item({queue.front(), SentItem::Kind::kRelease});
  }
  exchange_.release_time = TimePoint::max();
}

inline bool DatagramBuilder::admit_call(Call& call) {
  ClientSession& session = *call.session;
  if (session.options.pin_incarnation) [[unlikely]] {
    if (session.pinned_incarnation == 0) session.pinned_incarnation = incarnation_;
    if (session.pinned_incarnation != incarnation_) {
      calls_.fail_call(call, Status::kServerRestarted,
                       {"the server restarted, and the session is pinned to its earlier incarnation"});
      return true;
    }
  }
  // Under overload a queue delivers calls just before their deadline. Sending those would occupy the
  // server with work that nobody waits for, and turn safe failures into unknown outcomes.
  const Duration remaining_time = call.deadline - now_;
  if (remaining_time < now_ - call.submit_time && remaining_time < path_.get_rtt().get_smoothed_rtt() * 3 / 2)
      [[unlikely]] {
    calls_.fail_call(call, Status::kTimeout, {kQueueTimeoutFormat, call.get_timeout_us()});
    return true;
  }
  if (call.request_bytes > channel_.get_small_message_limit()) [[unlikely]] {
    admit_large_request(call);
    return true;
  }

  if (!reserve_call_frame(session, kFrameBytes<RequestFrame> + call.request_bytes)) return false;
  calls_.assign_slot(call, connection_, ++last_sequence_);
  call.state = CallState::kRequested;
  write_request(call);
  record_first_transmission(call);
  path_.record_item({call.get_key(), SentItem::Kind::kRequest});
  has_new_call_ = true;
  if (exchange_.predict_pull_count(call.method) > 0) [[unlikely]]
    write_early_pull(call);
  return true;
}

void DatagramBuilder::admit_large_request(Call& call) {
  if (call.request_bytes > channel_.max_message_bytes) {
    calls_.fail_call(call, Status::kRequestTooLarge,
                     {kServerMessageLimitFormat, call.request_bytes, channel_.max_message_bytes});
  } else if (!call.session->has_slot_for_large_request(call.priority)) {
    CallTable::postpone_large_request(call);
  } else {
    call.is_large_request = true;
    calls_.assign_slot(call, connection_, ++last_sequence_);
    exchange_.start_push(call);
  }
}

inline void DatagramBuilder::record_first_transmission(Call& call) {
  call.is_transmitted = true;
  ++context_.statistics.calls_transmitted;
  if (call.is_timed()) [[unlikely]] {
    const Duration elapsed = std::max(Duration::zero(), now_ - call.submit_time);
    call.extras->timing.paced =
        std::clamp(connection_.get_paced_time() - call.submit_time, Duration::zero(), elapsed);
    call.extras->timing.queued = elapsed - call.extras->timing.paced;
  }
}

inline void DatagramBuilder::write_request(const Call& call) {
  write_frame<RequestFrame>(call.get_request(), call.get_key(), call.method,
                            TimeBudget::encode(call.deadline - now_, call.is_timed()));
  answer_bytes_ += exchange_.get_expected_answer_bytes();
}

void DatagramBuilder::write_early_pull(Call& call) {
  const std::size_t fragment_bytes = channel_.get_fragment_bytes();
  const std::size_t free_bytes = std::min(window_bytes_, kMaxBatchDatagrams * fragment_bytes);
  const std::uint32_t count = exchange_.predict_pull_count(call.method);
  if (count == 0 || count > call.session->get_free_shared_credits() ||
      answer_bytes_ + count * fragment_bytes > free_bytes ||
      kFrameBytes < PullFrame >> writer_.get_free_bytes()) {
    return;
  }
  call.early_pull_count = static_cast<std::uint8_t>(count);
  call.is_early_pull_in_flight = true;
  calls_.set_fragments_in_flight(call, call.shared_credit_count + 1);
  write_pull(call, {1, count});
  path_.record_item({call.get_key(), SentItem::Kind::kPull, call.early_pull_count, 1});
}

void DatagramBuilder::write_pull(const Call& call, FragmentRange range) {
  write_frame<PullFrame>({}, call.get_key(), range.first, range.count);
  answer_bytes_ += range.count * channel_.get_fragment_bytes();
  context_.statistics.fragments_transferred += range.count;
}

bool DatagramBuilder::write_repetition(Call& call) {
  if (call.state == CallState::kRequested) {
    if (!reserve_call_frame(*call.session, kFrameBytes<RequestFrame> + call.request_bytes)) return false;
    write_request(call);
    ++context_.statistics.retransmissions;
    if (call.is_timed()) ++call.extras->timing.retransmission_count;
    return true;
  }
  if (!reserve_call_frame(*call.session, kFrameBytes<PollFrame>)) return false;
  if (call.is_completed) {
    write_frame<CancelFrame>({}, call.get_key());
  } else {
    write_frame<PollFrame>({}, call.get_key());
  }
  return true;
}

void DatagramBuilder::write_fragment(const Call& call, std::uint32_t index) {
  const ByteView request = call.get_request();
  const ByteView fragment = get_fragment(request, index, channel_.get_fragment_bytes());
  writer_.set_prefetch_range({fragment.end(), request.end()});
  write_frame<FragmentFrame>(fragment, call.get_key(), call.method,
                             TimeBudget::encode(call.deadline - now_, call.is_timed()), call.request_bytes,
                             index);
  ++context_.statistics.fragments_transferred;
}

Transfer* DatagramBuilder::find_sendable_transfer() const {
  if (exchange_.transfers.empty()) return nullptr;
  const std::size_t free_bytes = path_.get_free_window(TrafficClass::kBulk);
  if (free_bytes == 0) return nullptr;
  for (Transfer& transfer : exchange_.transfers) {
    const std::size_t fragment_count =
        std::min<std::size_t>(count_sendable_fragments(transfer), kMinBulkTrainFragments);
    if (fragment_count == 0) continue;
    const bool has_window =
        free_bytes >= std::min(fragment_count * channel_.get_fragment_bytes(), path_.get_bulk_window() / 4);
    return has_window ? &transfer : nullptr;
  }
  return nullptr;
}

void DatagramBuilder::send_bulk_train(std::size_t max_pull_bytes, TimePoint now) {
  const std::size_t fragment_bytes = channel_.get_fragment_bytes();
  begin_train(TrafficClass::kBulk, path_.get_free_window(TrafficClass::kBulk), now);
  // At least two trains fit the window, so that sender and receiver work at the same time.
  const std::size_t train_bytes = std::min(window_bytes_, path_.get_bulk_window() / 2);
  BulkTrain train{std::min(static_cast<std::uint32_t>(writer_.get_max_datagram_count()),
                           count_fragments(train_bytes, fragment_bytes)),
                  count_fragments(max_pull_bytes, fragment_bytes)};

  auto& transfers = exchange_.transfers;
  if (++bulk_train_count_ % kOldestTransferPeriod == 0) {
    const auto is_older = [](const Transfer& left, const Transfer& right) {
      return left.call.sequence < right.call.sequence;
    };
    write_transfer(*std::min_element(transfers.begin(), transfers.end(), is_older), train);
    write_tails(train);
  }
  for (Transfer& transfer : transfers) {
    if (transfer.scheduler.get_unsent_count() > kShortTransferFragments) write_tails(train);
    if (!write_transfer(transfer, train)) break;
  }
  write_tails(train);
  if (writer_.get_used_bytes() > 0) end_train();
}

bool DatagramBuilder::write_transfer(Transfer& transfer, BulkTrain& train) {
  const Call& call = transfer.call;
  const bool is_pull = call.state == CallState::kPulling;
  // A tail waits only behind its own request's fragments, so the next train does not postpone it again.
  for (bool has_written = false; train.fragment_budget > 0; has_written = true) {
    const std::uint32_t max_count = std::min(
        {count_sendable_fragments(transfer), train.fragment_budget, is_pull ? train.pull_budget : 1U});
    if (max_count == 0) return true;
    const bool is_tail = is_tail_next(transfer);
    if (is_tail && has_written && is_tail_packable(call, channel_.get_fragment_bytes())) {
      train.tails.push_back(&transfer);
      train.fragment_budget -= std::min(train.fragment_budget, 1 + exchange_.predict_pull_count(call.method));
      return true;
    }
    const std::uint32_t count = write_next_fragments(transfer, max_count);
    if (count == 0) return false;
    train.fragment_budget -= std::min(train.fragment_budget, count + (is_tail ? call.early_pull_count : 0));
    if (is_pull) train.pull_budget -= count;
  }
  return false;
}

inline std::uint32_t DatagramBuilder::write_next_fragments(Transfer& transfer, std::uint32_t max_count) {
  Call& call = transfer.call;
  const bool is_pull = call.state == CallState::kPulling;
  const bool is_tail = is_tail_next(transfer);
  std::size_t payload_bytes = channel_.get_fragment_bytes();
  if (is_tail)
    payload_bytes = std::min(payload_bytes, get_tail_bytes(call, payload_bytes) + kFrameBytes<PullFrame>);
  if (!reserve_call_frame(*call.session,
                          is_pull ? kFrameBytes<PullFrame> : kFrameBytes<FragmentFrame> + payload_bytes))
    return 0;

  const FragmentRange range = transfer.scheduler.take_fragments(max_count);
  calls_.set_fragments_in_flight(call, transfer.scheduler.get_outstanding_count());
  if (is_pull) {
    write_pull(call, range);
  } else {
    write_fragment(call, range.first);
  }
  if (!call.is_transmitted) record_first_transmission(call);
  path_.record_item({call.get_key(), is_pull ? SentItem::Kind::kPull : SentItem::Kind::kPush,
                     static_cast<std::uint16_t>(range.count), range.first});
  if (is_tail) write_early_pull(call);
  return range.count;
}

void DatagramBuilder::write_tails(BulkTrain& train) {
  for (Transfer* transfer : train.tails) {
    // A later transfer may have taken the credit.
    if (count_sendable_fragments(*transfer) > 0) write_next_fragments(*transfer, 1);
  }
  train.tails.clear();
}

// The copies are not recorded as items: the echo of the probe settles the originals.
void DatagramBuilder::send_probe(bool copies_frames, TimePoint now) {
  begin_train(TrafficClass::kSmall, 0, now);
  const RingQueue<SentItem>& items = path_.get_items();
  for (std::size_t index = 0; copies_frames && index < items.size(); ++index) {
    if (!write_probe_copy(items[index])) break;
  }
  end_train();
}

bool DatagramBuilder::write_probe_copy(const SentItem& item) {
  Call* call = exchange_.find_unanswered_call(item);
  // Fragments are not copied: usually only the last of their train is lost, which the echo will show.
  return call == nullptr || call->transfer != nullptr || write_repetition(*call);
}

void DatagramBuilder::send_close(TimePoint now) {
  begin_train(TrafficClass::kSmall, 0, now);
  write_frame<CloseFrame>({}, std::uint8_t{0});
  end_train();
}

}  // namespace crpc::detail
