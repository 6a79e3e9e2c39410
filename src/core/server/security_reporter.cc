#include "core/server/security_reporter.h"

#include <algorithm>

#include "core/core_context.h"
#include "core/server/thread_context.h"

namespace crpc::detail {

void SecurityReporter::report_call(SecurityEventKind kind, const CallContext& call, MethodId method,
                                   ByteView reason) {
  const ThreadContext::Method* const registration = context_.thread->find_method(method);
  report_event({.kind = kind,
                .peer = *call.peer,
                .identity = call.identity,
                .key_id = call.key_id,
                .method = method,
                .method_name = registration != nullptr ? registration->statistics->name : std::string_view()},
               as_text(reason).substr(0, kMaxErrorMessageBytes));
}

void SecurityReporter::report_handshake(const Address& peer, std::uint32_t key_id, std::string_view reason) {
  report_event({.kind = SecurityEventKind::kWrongKey, .peer = peer, .key_id = key_id}, reason);
}

void SecurityReporter::report_event(SecurityEvent event, std::string_view reason) {
  const TimePoint now = context_.clock->get_recent_time();
  if (now >= flush_time_) flush_events();
  flush_time_ = std::min(flush_time_, now + kInterval);
  event.time = context_.clock->get_system_time();

  std::vector<Source>& sources = sources_[static_cast<std::size_t>(event.kind)];
  const auto match = std::ranges::find_if(sources, [&](const Source& source) {
    const SecurityEvent& other = source.latest_event;
    return other.has_mixed_sources ||
           (other.peer.ip == event.peer.ip && other.key_id == event.key_id && other.method == event.method);
  });
  const bool is_new_source = match == sources.end();
  Source& source = is_new_source ? sources.emplace_back() : *match;
  event.has_mixed_sources = &source - sources.data() == kMaxSourceCount;
  // Reusing the string keeps a flood from allocating.
  event.reason = std::move(source.latest_event.reason);
  event.reason = reason;
  source.latest_event = std::move(event);
  if (is_new_source && !source.latest_event.has_mixed_sources) return deliver_event(source.latest_event);
  ++source.unreported_count;
}

void SecurityReporter::flush_events() {
  flush_time_ = TimePoint::max();
  for (std::vector<Source>& sources : sources_) {
    for (Source& source : std::exchange(sources, {})) {
      if (source.unreported_count == 0) continue;
      source.latest_event.omitted_count = source.unreported_count - 1;
      deliver_event(source.latest_event);
    }
  }
}

void SecurityReporter::deliver_event(const SecurityEvent& event) const {
  const EndpointOptions& options = context_.options;
  options.log(LogLevel::kWarning, to_string(event));
  if (options.on_security_event) context_.run_callback([&] { options.on_security_event(event); });
}

}  // namespace crpc::detail
