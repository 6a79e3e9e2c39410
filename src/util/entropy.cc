#include "util/entropy.h"

#include <sys/random.h>

#include <cerrno>
#include <system_error>

#include "crpc/types.h"

namespace crpc::detail {

void fill_from_system_entropy(std::span<std::byte> output) {
  while (!output.empty()) {
    const ssize_t byte_count = getrandom(output.data(), output.size(), 0);
    if (byte_count >= 0) {
      output = output.subspan(static_cast<std::size_t>(byte_count));
    } else if (errno != EINTR) {
      throw Error("getrandom failed: " + std::system_category().message(errno));
    }
  }
}

}  // namespace crpc::detail
