#include "crpc/security_event.h"

#include <fmt/chrono.h>

namespace crpc {
namespace {

/// A reason can repeat text of the caller, which must not end its field or line, or control a terminal.
std::string quote_text(std::string_view text) {
  std::string quoted_text = "\"";
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (byte < ' ' || byte > '~' || byte == '"' || byte == '\\') {
      quoted_text += fmt::format("\\x{:02x}", byte);
    } else {
      quoted_text += character;
    }
  }
  return quoted_text + '"';
}

}  // namespace

std::string_view to_string(SecurityEventKind kind) {
  return kind == SecurityEventKind::kCallDenied ? "call_denied" : "wrong_key";
}

std::string to_string(const SecurityEvent& event) {
  const auto second = std::chrono::floor<std::chrono::seconds>(event.time);
  std::string line =
      fmt::format("security_event={} time={:%FT%T}.{:06}Z peer={} identity={} key_id={}",
                  to_string(event.kind), fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                  (event.time - second) / std::chrono::microseconds(1), event.peer.to_string(),
                  quote_text(event.identity), event.key_id);
  if (event.method)
    line += fmt::format(" method={} method_name={}", *event.method, quote_text(event.method_name));
  return line + fmt::format(" reason={} omitted_count={}{}", quote_text(event.reason), event.omitted_count,
                            event.has_mixed_sources ? " has_mixed_sources=true" : "");
}

}  // namespace crpc
