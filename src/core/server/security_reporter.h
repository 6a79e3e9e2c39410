#pragma once

#include <array>
#include <vector>

#include "crpc/security_event.h"

namespace crpc::detail {

class CallContext;
class CoreContext;

/// Passes the security events of one server socket to the log and the callback, at a bounded rate.
///
/// The first event of each source is reported at once. Its repetitions are counted until the end of the
/// interval, when the latest is reported with that count. So one source's flood hides no other source, and
/// forged handshakes hide no denied call.
class SecurityReporter {
 public:
  static constexpr Duration kInterval = std::chrono::seconds(10);
  /// Per kind and interval. Further sources share one count.
  static constexpr std::size_t kMaxSourceCount = 16;

  /// `context` outlives the reporter.
  explicit SecurityReporter(const CoreContext& context) : context_(context) {}

  /// `call` has the peer, the identity and the key. The running thread has the method's name.
  [[gnu::cold]] void report_call(SecurityEventKind kind, const CallContext& call, MethodId method,
                                 ByteView reason);
  [[gnu::cold]] void report_handshake(const Address& peer, std::uint32_t key_id, std::string_view reason);

  /// Returns when flush_events is due.
  TimePoint get_flush_time() const { return flush_time_; }
  /// Reports what was omitted, and ends the interval.
  void flush_events();

 private:
  struct Source {
    SecurityEvent latest_event;
    std::uint64_t unreported_count = 0;
  };

  /// Sets the time of `event`, and its reason to `reason`.
  void report_event(SecurityEvent event, std::string_view reason);
  void deliver_event(const SecurityEvent& event) const;

  const CoreContext& context_;
  /// By SecurityEventKind. The entry after kMaxSourceCount others has the mixed sources.
  std::array<std::vector<Source>, 2> sources_;
  TimePoint flush_time_ = TimePoint::max();
};

}  // namespace crpc::detail
