#include "util/standard_error.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <span>

#include "util/file_descriptor.h"

namespace crpc::detail {
namespace {

/// In a process that starts with a standard stream closed, the next file or socket would get its number, and
/// the stream's output would overwrite that file. This is the repair that such a process makes itself.
[[gnu::constructor(101)]] void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
}

/// Returns -1 after fclose(stderr), when another file may have descriptor 2.
int get_error_descriptor() { return fileno(stderr); }

/// As writev, without waiting for a reader. Setting O_NONBLOCK on `descriptor` would affect all its users.
ssize_t write_without_waiting(int descriptor, std::span<iovec> buffers) {
  const int buffer_count = static_cast<int>(buffers.size());
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return -1;
  if (S_ISREG(status.st_mode)) return writev(descriptor, buffers.data(), buffer_count);
  if (S_ISSOCK(status.st_mode)) {
    msghdr message{};
    message.msg_iov = buffers.data();
    message.msg_iovlen = buffers.size();
    return sendmsg(descriptor, &message, MSG_DONTWAIT);
  }
  const ssize_t byte_count = pwritev2(descriptor, buffers.data(), buffer_count, -1, RWF_NOWAIT);
  if (byte_count >= 0 || errno != EOPNOTSUPP) return byte_count;
  // A terminal, a FIFO, or a pipe of an older kernel. A second open file description has its own flags.
  if (!S_ISFIFO(status.st_mode) && isatty(descriptor) == 0) return -1;
  std::array<char, 32> path{};
  fmt::format_to(path.data(), "/proc/self/fd/{}", descriptor);
  const FileDescriptor output(open(path.data(), O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  return writev(output.get(), buffers.data(), buffer_count);
}

}  // namespace

void write_standard_error(std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = write(get_error_descriptor(), text.data(), text.size());
    if (byte_count > 0) {
      text.remove_prefix(static_cast<std::size_t>(byte_count));
    } else if (byte_count < 0 && errno == EAGAIN) {
      pollfd output{get_error_descriptor(), POLLOUT, 0};
      poll(&output, 1, -1);
    } else if (byte_count == 0 || errno != EINTR) {
      return;
    }
  }
}

std::size_t try_write_standard_error(std::initializer_list<std::string_view> parts) {
  boost::container::static_vector<iovec, 8> buffers;
  for (const std::string_view part : parts) buffers.push_back({const_cast<char*>(part.data()), part.size()});
  sigset_t signals;
  sigset_t original_mask;
  sigset_t pending_signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGPIPE, SIGXFSZ, SIGTTOU}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, &original_mask);
  sigpending(&pending_signals);
  const ssize_t byte_count = write_without_waiting(get_error_descriptor(), {buffers.data(), buffers.size()});
  // Discards a signal that this write has raised. One that was pending before belongs to the application.
  sigemptyset(&signals);
  for (const int signal_number : {SIGPIPE, SIGXFSZ}) {
    if (sigismember(&pending_signals, signal_number) == 0) sigaddset(&signals, signal_number);
  }
  const timespec no_wait{};
  sigtimedwait(&signals, nullptr, &no_wait);
  pthread_sigmask(SIG_SETMASK, &original_mask, nullptr);
  return byte_count < 0 ? 0 : static_cast<std::size_t>(byte_count);
}

}  // namespace crpc::detail
