#include "transport/socket_api.h"

#include <cerrno>

namespace crpc::detail {
namespace {

int encode_result(long result) { return result < 0 ? -errno : static_cast<int>(result); }

}  // namespace

SocketApi& SocketApi::get_default() {
  // Never destroyed, because an endpoint with static storage duration sends from its destructor.
  static auto* const instance = new SocketApi;
  return *instance;
}

int SocketApi::open_socket(int family) {
  return encode_result(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

int SocketApi::set_option(int descriptor, int level, int name, int value) {
  return encode_result(setsockopt(descriptor, level, name, &value, sizeof(value)));
}

int SocketApi::send_messages(int descriptor, std::span<mmsghdr> messages) {
  return encode_result(sendmmsg(descriptor, messages.data(), messages.size(), 0));
}

int SocketApi::receive_messages(int descriptor, std::span<mmsghdr> messages) {
  return encode_result(recvmmsg(descriptor, messages.data(), messages.size(), 0, nullptr));
}

}  // namespace crpc::detail
