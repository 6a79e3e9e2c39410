#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "crpc/server_name.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Decides whether the server that answered a handshake is the one that a peer's sessions mean.
///
/// Any server of the cluster can hold the address of another. So the server must state the expected service
/// name, and a host name must still have the address in a lookup that starts after the server's first answer.
/// A lookup before the HELLO would not do: the address can change hands while the HELLO is repeated. Only a
/// matching service name substitutes for a lookup that fails or is slow.
class ServerVerifier {
 public:
  enum class Verdict : std::uint8_t {
    kAccepted,
    kAwaitingLookup,  ///< Ask again when the name has changed, or at get_recheck_time.
    kIgnored,         ///< It is the wrong server, and the right one may yet be found.
    kRefused,         ///< It is the wrong service, and the waiting calls must fail.
  };

  /// How long calls wait for a lookup or a search that may correct what the service name says.
  static constexpr Duration kGracePeriod = std::chrono::milliseconds(250);

  /// If `service_name` is empty, the first name that an accepted server states takes its position.
  explicit ServerVerifier(std::string service_name) : service_name_(std::move(service_name)) {}

  /// Returns the expected name, or "" if any server is accepted.
  const std::string& get_service_name() const { return service_name_; }
  bool is_service_name_learned() const { return is_learned_; }
  bool accepts_service(std::string_view service_name) const {
    return service_name_.empty() || service_name == service_name_;
  }

  /// The server of `incarnation` answered at `address`, and stated `service_name`. If a redirect vouches
  /// for it, `name` need not have the address.
  Verdict verify_server(const ServerName& name, const Address& address, std::uint64_t incarnation,
                        std::string_view service_name, bool is_redirect_target, TimePoint now);
  /// These two belong to the latest Verdict::kAwaitingLookup.
  TimePoint get_recheck_time() const { return recheck_time_; }
  /// Empty unless the lookup has failed.
  const std::string& get_lookup_failure_message() const { return lookup_failure_message_; }
  /// Names both services of the latest mismatch.
  const std::string& get_mismatch_message() const { return mismatch_message_; }

 private:
  /// Returns whether the server at `address` needs no further lookup of `state`, and otherwise repeats a
  /// failed one.
  bool check_lookup(NameState& state, const Address& address, TimePoint now);

  std::string service_name_;
  bool is_learned_ = false;
  std::string mismatch_message_;
  TimePoint mismatch_time_;
  std::string lookup_failure_message_;
  TimePoint recheck_time_;
  /// These three are of the latest server that answered.
  std::uint64_t incarnation_ = 0;
  TimePoint first_answer_time_;
  std::uint64_t lookup_number_ = 0;
};

}  // namespace crpc::detail
