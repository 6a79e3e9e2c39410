#include "transport/socket_api.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "transport/neighbor_table.h"

// ThreadSanitizer learns from the libc wrappers that a send precedes its receive. Raw system calls must
// tell it. The symbols are weak because an application may use it with an uninstrumented library.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak]] void __tsan_release(void* address);
extern "C" [[gnu::weak]] void __tsan_acquire(void* address);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace crpc::detail {
namespace {

char datagram_ordering_token;

int encode_receive_result(ssize_t result) {
  if (result < 0) return -errno;
  if (__tsan_acquire != nullptr) __tsan_acquire(&datagram_ordering_token);
  return static_cast<int>(result);
}

int encode_result(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }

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

// A single message uses the simplest system call that can carry it (journal/socket-api.md). The
// calls bypass the libc wrappers, which pay for being cancellation points although nothing here blocks.
int SocketApi::send_messages(int descriptor, std::span<mmsghdr> messages) {
  if (__tsan_release != nullptr) __tsan_release(&datagram_ordering_token);
  const msghdr& header = messages.front().msg_hdr;
  if (messages.size() > 1 || header.msg_controllen != 0) {
    return encode_result(syscall(SYS_sendmmsg, descriptor, messages.data(), messages.size(), 0));
  }
  const ssize_t size = syscall(SYS_sendto, descriptor, header.msg_iov->iov_base, header.msg_iov->iov_len, 0,
                               header.msg_name, header.msg_namelen);
  return size < 0 ? -errno : 1;
}

int SocketApi::receive_messages(int descriptor, std::span<mmsghdr> messages) {
  if (messages.size() > 1) {
    return encode_receive_result(
        syscall(SYS_recvmmsg, descriptor, messages.data(), messages.size(), 0, nullptr));
  }
  const int size = encode_receive_result(syscall(SYS_recvmsg, descriptor, &messages.front().msg_hdr, 0));
  if (size < 0) return size;
  messages.front().msg_len = static_cast<unsigned>(size);
  return 1;
}

int SocketApi::read_send_queue_bytes(int descriptor) {
  int queued_bytes = 0;
  return ioctl(descriptor, SIOCOUTQ, &queued_bytes) < 0 ? -errno : queued_bytes;
}

std::vector<Address> SocketApi::list_unresolved_neighbors() { return read_unresolved_neighbors(); }

}  // namespace crpc::detail
