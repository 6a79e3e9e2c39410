#pragma once

#include <cstdint>

#include "wire/frames.h"

namespace crpc::detail {

/// The state of a call that occupies memory. Its body follows it in the same block.
struct CallRecord {
  enum class Kind : std::uint8_t {
    kReassembling,   ///< The body is a Reassembly.
    kRunning,        ///< The body is a RunningCall.
    kAnswered,       ///< The body is the encoded RESPONSE or FAILURE frame.
    kLargeResponse,  ///< The body is a Buffer.
  };

  std::uint64_t sequence;
  /// Zero unless the client asked for timing.
  std::uint32_t handler_ticks;
  std::uint16_t body_bytes;
  Kind kind;

  template <class Body>
  Body* get_body() {
    return reinterpret_cast<Body*>(this + 1);
  }
};

/// The highest sequence of a slot and the state of that call, in one word: a pointer to a CallRecord,
/// or, with the low bit set, the sequence and the reason for its refusal. Recording a refusal therefore
/// never allocates.
class Slot {
 public:
  CallRecord* get_record() const {
    return (word_ & 1) == 0 ? reinterpret_cast<CallRecord*>(word_)
                            : nullptr;  // NOLINT(performance-no-int-to-ptr)
  }
  std::uint64_t get_sequence() const {
    const CallRecord* record = get_record();
    return record != nullptr ? record->sequence : word_ >> 8;
  }
  /// Requires a slot without a record. kNone means unused, or executed and acknowledged.
  RefusalReason get_refusal() const { return static_cast<RefusalReason>((word_ & 0xff) >> 1); }

  void set_record(CallRecord& record) { word_ = reinterpret_cast<std::uintptr_t>(&record); }
  void set_sequence(std::uint64_t sequence, RefusalReason reason) {
    word_ = (sequence << 8) | (static_cast<std::uint64_t>(reason) << 1) | 1;
  }

 private:
  std::uint64_t word_ = 0;
};

}  // namespace crpc::detail
