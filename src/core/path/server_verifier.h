#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "crpc/server_name.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Decides whether the server that answered a handshake is the one that a peer's sessions mean. Any server of
/// the cluster can hold the address of another, so only its service name counts. Addresses and DNS are hints.
class ServerVerifier {
 public:
  enum class Verdict : std::uint8_t {
    kAccepted,
    kIgnored,  ///< It is the wrong service, and the right one may yet be found.
    kRefused,  ///< It is the wrong service, and the waiting calls must fail.
  };

  /// How long calls wait for the right server at another address.
  static constexpr Duration kGracePeriod = std::chrono::milliseconds(250);

  /// An empty `service_name` accepts any server.
  explicit ServerVerifier(std::string service_name) : service_name_(std::move(service_name)) {}

  const std::string& get_service_name() const { return service_name_; }
  bool accepts_service(std::string_view service_name) const {
    return service_name_.empty() || service_name == service_name_;
  }

  /// The server of `incarnation` answered at `address`, and stated `service_name`. `is_redirect_target` means
  /// that the addresses of `name` remain to be tried.
  Verdict verify_server(const ServerName& name, const Address& address, std::uint64_t incarnation,
                        std::string_view service_name, bool is_redirect_target, TimePoint now);
  /// Names both services of the latest mismatch.
  const std::string& get_mismatch_message() const { return mismatch_message_; }

 private:
  std::string service_name_;
  std::string mismatch_message_;
  TimePoint mismatch_time_;
  /// These two are of the latest server that answered.
  std::uint64_t incarnation_ = 0;
  TimePoint first_answer_time_;
};

}  // namespace crpc::detail
