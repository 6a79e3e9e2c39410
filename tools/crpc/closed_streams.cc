// Keeps a closed standard stream an error. The library would open /dev/null for it, and `--input -` would
// then send an empty request.

#include <fcntl.h>
#include <unistd.h>

#include <initializer_list>

namespace {

/// Reads and writes fail on the placeholder with EBADF. It refers to a symbolic link itself, so that opening
/// /dev/stdin or /dev/stdout fails too. Without /proc, those paths do not exist.
void open_failing_placeholders(int /*argc*/, char** /*argv*/, char** /*environment*/) {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 && open("/proc/self", O_PATH | O_NOFOLLOW | O_CLOEXEC) < 0)
      open("/dev/null", O_PATH | O_CLOEXEC);
  }
}

/// Runs before the constructors of every library.
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kPreinitFunction = &open_failing_placeholders;

}  // namespace
