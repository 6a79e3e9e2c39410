// What the library does to the process that loads it.

#include <dlfcn.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

namespace {

class HostProcessTest : public ::testing::Test {
 protected:
  // Each death test runs in a newly started process.
  HostProcessTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

[[noreturn]] void exit_with_success_count_of_initializer() {
  alarm(120);
  void* const module = dlopen(CRPC_INITIALIZER_MODULE_PATH, RTLD_NOW);
  _exit(module != nullptr ? *static_cast<const int*>(dlsym(module, "kSuccessCount")) : 100);
}

TEST_F(HostProcessTest, StaticInitializerOfAPluginServesAndMakesCalls) {
  EXPECT_EXIT(exit_with_success_count_of_initializer(), ::testing::ExitedWithCode(2), "");
}

/// Loads the library with a closed standard output, and then repairs that as a daemon would.
[[noreturn]] void write_to_repaired_output() {
  close(STDOUT_FILENO);
  if (dlopen(CRPC_MODULE_PATH_1, RTLD_NOW) == nullptr) _exit(1);
  if (open("/dev/zero", O_RDONLY) == STDOUT_FILENO) _exit(2);
  if (fcntl(STDOUT_FILENO, F_GETFD) < 0) open("/dev/null", O_WRONLY);
  _exit(write(STDOUT_FILENO, "a", 1) == 1 && fcntl(STDOUT_FILENO, F_GETFD) == 0 ? 0 : 3);
}

TEST_F(HostProcessTest, ClosedStandardOutputIsReservedAndWritable) {
  EXPECT_EXIT(write_to_repaired_output(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
