#pragma once

#include <array>
#include <vector>

#include "crpc/method_id.h"
#include "simulation/fuzz/input_reader.h"
#include "wire/frames.h"

namespace crpc::fuzz {

inline constexpr MethodId kNamedMethod = derive_method_id("fuzz.Service/Echo");

/// Builds well-formed frames whose sequences and sizes are close to those of a short conversation. Byte edits
/// rarely produce these.
class FrameGenerator {
 public:
  explicit FrameGenerator(InputReader& input) : input_(input) {}

  std::vector<std::byte> generate_frame(bool is_from_client) && {
    const std::uint32_t selector = input_.read_byte();
    is_from_client ? append_client_frame(selector) : append_server_frame(selector);
    return std::move(bytes_);
  }

 private:
  std::size_t read_size() {
    constexpr std::array<std::size_t, 16> kSizes{
        0, 1, 2, 8, 64, 300, 400, 1100, 1400, 1500, 2000, 5000, 6000, 40'000, 0xFF'FFFF, 0xFFFF'FFFF};
    return kSizes[input_.read_byte() % kSizes.size()];
  }

  template <class Frame, class... Fields>
  void append_frame(const Fields&... fields) {
    bytes_.resize(detail::kFrameBytes<Frame>);
    detail::encode_frame<Frame>(bytes_.data(), fields...);
  }
  void append_payload(std::uint32_t value) {
    bytes_.insert(bytes_.end(), payload_bytes_, static_cast<std::byte>(value));
  }
  template <class Frame>
  void append_run(const typename Frame::Entry& entry, std::size_t entry_count) {
    append_frame<Frame>(sequence_, entry_count * (sizeof(entry) + payload_bytes_));
    const ByteView header = detail::get_layout_bytes(entry);
    for (std::size_t index = 0; index < entry_count; ++index) {
      bytes_.insert(bytes_.end(), header.begin(), header.end());
      append_payload(input_.read_byte());
    }
  }

  void append_client_frame(std::uint32_t selector) {
    constexpr std::array<std::uint16_t, 8> kMethodCodes{
        0, 1, 2, 3, 4, detail::kFirstMethodAlias, detail::kFirstMethodAlias + 1, detail::kLongMethodCode};
    const detail::CallParameters parameters{kMethodCodes[input_.read_byte() % kMethodCodes.size()],
                                            input_.read_byte() << 8 | 255};
    switch (selector % 8) {
      case 0:
        return append_run<detail::RequestsFrame>({payload_bytes_, parameters}, 1 + selector / 64);
      case 1:
        append_frame<detail::PushFrame>(sequence_, 0U, parameters, message_bytes_, selector / 128,
                                        read_size(), selector % 2 * 1000, offset_, payload_bytes_);
        return append_payload(0);
      case 2:
        return append_frame<detail::PullFrame>(sequence_, 0U, offset_, message_bytes_);
      case 3:
        return append_frame<detail::CancelFrame>(sequence_, 0U);
      case 4:
        return append_frame<detail::ReleaseFrame>(sequence_, message_bytes_);
      case 5:
        payload_bytes_ = (1 + sequence_) * sizeof(detail::KeyProof);
        append_frame<detail::KeyOfferFrame>(payload_bytes_);
        return append_payload(selector / 128);
      case 6:
        return append_frame<detail::MethodFrame>(selector >= 128 ? kNamedMethod : sequence_);
      default:
        return append_frame<detail::PollFrame>(message_bytes_);
    }
  }

  void append_server_frame(std::uint32_t selector) {
    const detail::AnswerEntry entry{(selector / 4 % 5) << detail::kEntryLengthBits | payload_bytes_};
    switch (selector % 4) {
      case 0:
        return append_run<detail::AnswersFrame>(entry, 1 + selector / 64);
      case 1:
        return append_run<detail::OutcomesFrame>(entry, 1 + selector / 64);
      case 2:
        append_frame<detail::DataFrame>(sequence_, static_cast<std::uint8_t>(selector / 128), message_bytes_,
                                        offset_, payload_bytes_);
        return append_payload(0);
      default:
        if (selector >= 224)
          return append_frame<detail::MethodAliasFrame>(kNamedMethod, detail::kFirstMethodAlias + sequence_);
        if (selector >= 128)
          return append_frame<detail::KeyChoiceFrame>(sequence_, detail::KeyProof{offset_, {}});
        return append_frame<detail::TimingFrame>(sequence_, offset_, message_bytes_);
    }
  }

  InputReader& input_;
  std::vector<std::byte> bytes_;
  std::uint64_t sequence_ = input_.read_byte() % 8;
  std::size_t message_bytes_ = read_size();
  std::size_t payload_bytes_ = std::min({read_size(), message_bytes_, detail::kMaxSmallMessageBytes});
  std::size_t offset_ = std::min(read_size(), message_bytes_ - payload_bytes_);
};

}  // namespace crpc::fuzz
