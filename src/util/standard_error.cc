#include "util/standard_error.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <boost/container/static_vector.hpp>
#include <cerrno>

namespace crpc::detail {
namespace {

/// In a process that starts with a standard stream closed, the next file or socket would get its number, and
/// the stream's output would overwrite that file. Reads and writes fail on the placeholder with EBADF, as on
/// a closed descriptor, and dup2 or freopen replaces it.
[[gnu::constructor(101)]] void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_PATH | O_CLOEXEC);
  }
}

}  // namespace

void write_standard_error(std::initializer_list<std::string_view> parts) {
  // An inherited or redirected stream has no FD_CLOEXEC. With it, a file or socket has reused the number.
  if (fcntl(STDERR_FILENO, F_GETFD) != 0) return;
  boost::container::static_vector<iovec, 8> buffers;
  for (const std::string_view part : parts) buffers.push_back({const_cast<char*>(part.data()), part.size()});
  while (writev(STDERR_FILENO, buffers.data(), static_cast<int>(buffers.size())) < 0 && errno == EINTR) {
  }
}

}  // namespace crpc::detail
