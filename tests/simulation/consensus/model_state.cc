#include "simulation/consensus/model_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "replication/testing/fault_generator.h"
#include "simulation/consensus/safety_checker.h"

namespace crpc::replication::detail::simulation {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

std::uint64_t mix_hash(std::uint64_t hash, std::uint64_t value) {
  return FaultGenerator(hash ^ value).draw_integer();
}

/// A snapshot is the index, the hash, and then words that depend on the hash and on their offset.
std::uint64_t get_snapshot_word(LogIndex index, std::uint64_t hash, std::uint64_t word_index) {
  return word_index == 0 ? index : hash + word_index - 1;
}

}  // namespace

class ModelState::Source final : public SnapshotSource {
 public:
  explicit Source(ModelState& state)
      : state_(state), shape_(state.shape_), start_time_(state.events_.get_time()) {
    state_.use_ = Use::kSource;
  }
  ~Source() override {
    state_.use_ = Use::kNone;
    if (shape_.is_cancellation_slow && chunk_index_ < shape_.chunk_count)
      state_.release_time_ = get_ready_time();
  }

  std::optional<SnapshotChunk> take_chunk() override {
    if (state_.events_.get_time() < get_ready_time() || has_failed()) return std::nullopt;
    const Buffer buffer(shape_.chunk_bytes);
    for (std::size_t offset = 0; offset < buffer.size(); offset += kWordBytes) {
      const std::uint64_t word = get_snapshot_word(state_.index_, state_.hash_, word_index_++);
      std::memcpy(buffer.data() + offset, &word, kWordBytes);
    }
    return SnapshotChunk{SharedBytes::from_buffer(buffer), ++chunk_index_ == shape_.chunk_count};
  }
  bool has_failed() override {
    return chunk_index_ == shape_.failing_chunk_index && state_.events_.get_time() >= get_ready_time();
  }

 private:
  Duration get_ready_time() const { return start_time_ + shape_.chunk_time * (chunk_index_ + 1); }

  ModelState& state_;
  const SnapshotShape shape_;
  Duration start_time_;
  std::size_t chunk_index_ = 0;
  std::uint64_t word_index_ = 0;
};

class ModelState::Sink final : public SnapshotSink {
 public:
  explicit Sink(ModelState& state)
      : state_(state), shape_(state.shape_), start_time_(state.events_.get_time()) {
    state_.use_ = Use::kSink;
    state_.is_valid_ = false;
  }
  ~Sink() override {
    state_.use_ = Use::kNone;
    if (shape_.is_cancellation_slow && is_busy()) state_.release_time_ = get_ready_time();
  }

  bool offer_chunk(const SnapshotChunk& chunk) override {
    if (is_busy()) return false;
    for (std::size_t offset = 0; offset < chunk.data.bytes.size(); offset += kWordBytes, ++word_index_) {
      std::uint64_t word = 0;
      std::memcpy(&word, chunk.data.bytes.data() + offset, kWordBytes);
      if (word_index_ == 0) state_.index_ = word;
      if (word_index_ == 1) state_.hash_ = word;
      if (has_last_chunk_ || word != get_snapshot_word(state_.index_, state_.hash_, word_index_))
        throw Violation("snapshot", fmt::format("word {} is wrong", word_index_));
    }
    has_last_chunk_ = chunk.is_last;
    if (chunk.is_last && word_index_ * kWordBytes != shape_.chunk_count * shape_.chunk_bytes)
      throw Violation("snapshot", fmt::format("it ends after {} words", word_index_));
    return true;
  }

  bool is_finished() override { return state_.is_valid_ = has_last_chunk_ && !is_busy(); }

 private:
  Duration get_ready_time() const {
    return start_time_ + shape_.chunk_time * (word_index_ * kWordBytes / shape_.chunk_bytes);
  }
  bool is_busy() const { return state_.events_.get_time() < get_ready_time(); }

  ModelState& state_;
  const SnapshotShape shape_;
  Duration start_time_;
  std::uint64_t word_index_ = 0;
  bool has_last_chunk_ = false;
};

void ModelState::apply_entry(const CommittedEntry& committed) {
  require_idle("an entry is applied", true);
  if (committed.index != index_ + 1)
    throw Violation("order", fmt::format("entry {} follows entry {}", committed.index, index_));
  const ByteView payload = committed.entry.payload.bytes;
  std::uint64_t value = 0;
  if (!payload.empty()) std::memcpy(&value, payload.data(), std::min(payload.size(), kWordBytes));
  index_ = committed.index;
  hash_ = mix_hash(mix_hash(mix_hash(hash_, committed.entry.epoch), payload.size()), value);
}

std::unique_ptr<SnapshotSource> ModelState::create_source() {
  require_idle("a snapshot is written", true);
  return std::make_unique<Source>(*this);
}

std::unique_ptr<SnapshotSink> ModelState::create_sink() {
  require_idle("a snapshot is read", false);
  return std::make_unique<Sink>(*this);
}

void ModelState::require_idle(const char* action, bool needs_state) const {
  if (use_ != Use::kNone || is_snapshot_ending())
    throw Violation("snapshot", fmt::format("{} during a snapshot", action));
  if (needs_state && !is_valid_)
    throw Violation("snapshot", fmt::format("{} after an aborted snapshot", action));
}

}  // namespace crpc::replication::detail::simulation
