// A closed, full or blocked standard error, and a log callback that blocks.

#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <csignal>
#include <filesystem>

#include "endpoint/default_log.h"
#include "endpoint/log_queue.h"
#include "unit/runtime/loopback_fixture.h"
#include "util/file_descriptor.h"

namespace crpc::test {
namespace {

class BlockedOutputTest : public LoopbackTest {
 protected:
  // Each death test runs in a newly started process.
  BlockedOutputTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  /// Replaces standard error with a pipe, and returns its read end.
  static int redirect_standard_error() {
    std::array<int, 2> descriptors{};
    if (pipe(descriptors.data()) != 0 || dup2(descriptors[1], STDERR_FILENO) < 0) std::abort();
    return descriptors[0];
  }

  /// Makes the default log callback print `count` errors, and exits.
  [[noreturn]] void log_errors_and_exit(int count) const {
    alarm(kTestTimeout / 2s);
    log_errors(count);
    std::exit(0);
  }

  void log_errors(int count) const {
    Endpoint endpoint({.credentials = key});
    for (int index = 0; index < count; ++index) {
      endpoint.post_task([] { throw Error(std::string(1000, 'x') + " expected by the test"); });
      endpoint.poll();
    }
  }

  /// Returns how many bytes a child process logs into a file that gets descriptor 2 after `close_stream`.
  std::uintmax_t count_bytes_logged_after(void (*close_stream)()) const {
    // The child process runs this line too, and inherits the variable.
    setenv("CRPC_TEST_PARENT_ID", std::to_string(getpid()).c_str(), /*overwrite=*/0);
    const std::string path =
        ::testing::TempDir() + "crpc-reused-descriptor-" + std::getenv("CRPC_TEST_PARENT_ID");
    const auto reuse_descriptor = [&] {
      close_stream();
      dup2(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0666), STDERR_FILENO);
    };
    EXPECT_EXIT((reuse_descriptor(), log_errors_and_exit(1)), ::testing::ExitedWithCode(0), "");
    const std::uintmax_t byte_count = std::filesystem::file_size(path);
    std::filesystem::remove(path);
    return byte_count;
  }
};

TEST_F(BlockedOutputTest, DefaultLogIsWrittenBeforeExit) {
  EXPECT_EXIT(log_errors_and_exit(1), ::testing::ExitedWithCode(0),
              "crpc: error: a callback threw: x+ expected by the test\n");
}

TEST_F(BlockedOutputTest, DefaultLogDoesNotWaitForAFullPipe) {
  EXPECT_EXIT((redirect_standard_error(), log_errors_and_exit(3000)), ::testing::ExitedWithCode(0), "");
}

TEST_F(BlockedOutputTest, DefaultLogRaisesNoSigpipe) {
  EXPECT_EXIT((std::signal(SIGPIPE, SIG_DFL), close(redirect_standard_error()), log_errors_and_exit(1)),
              ::testing::ExitedWithCode(0), "");
}

TEST_F(BlockedOutputTest, DefaultLogDoesNotWriteToAFileThatReusedItsDescriptor) {
  EXPECT_EQ(count_bytes_logged_after([] { std::fclose(stderr); }), 0U);
}

using DocumentedLimitOfDefaultLog = BlockedOutputTest;

TEST_F(DocumentedLimitOfDefaultLog, DefaultLogSkipsAFileThatIsOpenedAfterClose) {
  const std::uintmax_t byte_count = count_bytes_logged_after([] { close(STDERR_FILENO); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, 0U), "byte_count");
}

TEST_F(BlockedOutputTest, DefaultLogWritesToADescriptorWithCloseOnExec) {
  EXPECT_EXIT((fcntl(STDERR_FILENO, F_SETFD, FD_CLOEXEC), log_errors_and_exit(1)),
              ::testing::ExitedWithCode(0), "expected by the test\n");
}

TEST_F(BlockedOutputTest, DefaultLogIsWrittenBeforeAnAbort) {
  EXPECT_DEATH((log_errors(1), std::abort()), "expected by the test\n");
}

TEST_F(BlockedOutputTest, DefaultLogIsReadableAtOnceFromEachKindOfStream) {
  std::array<int, 2> pipe_ends{};
  std::array<int, 2> socket_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, socket_ends.data()), 0);
  const std::string path = fmt::format("{}crpc-log-fifo-{}", ::testing::TempDir(), getpid());
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const std::array fifo_ends{open(path.c_str(), O_RDONLY | O_NONBLOCK), open(path.c_str(), O_WRONLY)};
  std::filesystem::remove(path);
  const detail::FileDescriptor original_output(dup(STDERR_FILENO));
  for (const auto& ends : {pipe_ends, socket_ends, fifo_ends}) {
    const detail::FileDescriptor input(ends[0]);
    const detail::FileDescriptor output(ends[1]);
    dup2(output.get(), STDERR_FILENO);
    detail::log_to_standard_error(LogLevel::kWarning, "text");
    int byte_count = 0;
    ioctl(input.get(), FIONREAD, &byte_count);
    dup2(original_output.get(), STDERR_FILENO);
    EXPECT_EQ(byte_count, std::ssize(std::string_view("crpc: warning: text\n")));
  }
}

TEST_F(BlockedOutputTest, DefaultLogContinuesAPartialLineInOrder) {
  const detail::FileDescriptor original_output(dup(STDERR_FILENO));
  const detail::FileDescriptor input(redirect_standard_error());
  const std::string long_message(static_cast<std::size_t>(2 * fcntl(input.get(), F_GETPIPE_SZ)), 'x');
  detail::log_to_standard_error(LogLevel::kWarning, long_message);
  detail::log_to_standard_error(LogLevel::kError, "second");
  const std::string expected_text = "crpc: warning: " + long_message + "\ncrpc: error: second\n";
  std::string text;
  for (std::array<char, 4096> block{}; text.size() < expected_text.size();)
    text.append(block.data(), static_cast<std::size_t>(read(input.get(), block.data(), block.size())));
  dup2(original_output.get(), STDERR_FILENO);
  EXPECT_TRUE(text == expected_text);
}

TEST_F(BlockedOutputTest, ReportOfAStuckThreadBlocksNoOtherThread) {
  ThreadBlocker log_blocker;
  create_server({.thread_count = 2, .log = [&](LogLevel, std::string_view message) {
                   if (message.find("is stuck") != std::string_view::npos) log_blocker.block_thread();
                 }});
  start_and_connect();
  server->post_task(0, [this](Endpoint&) { blocker.block_thread(); });
  log_blocker.wait_until_blocked();
  EXPECT_THAT(session.call_blocking(kEcho, as_bytes("a"), {.timeout = kTestTimeout / 4}), HasResponse("a"));
  log_blocker.release_thread();
  blocker.release_thread();
  server.reset();
}

TEST_F(BlockedOutputTest, LogCallbackCannotStopItsServer) {
  std::atomic<bool> has_tried{false};
  create_server({.thread_count = 2, .log = [&](LogLevel, std::string_view message) {
                   if (message.find("is stuck") == std::string_view::npos || has_tried) return;
                   EXPECT_THAT([&] { server->stop(); }, ThrowsError("its own threads"));
                   has_tried = true;
                 }});
  server->start();
  server->post_task(0, [this](Endpoint&) { blocker.block_thread(); });
  EXPECT_TRUE(wait_until([&] { return has_tried.load(); }));
  blocker.release_thread();
  server.reset();
}

TEST(LogQueueTest, KeepsTheOrderAndCountsDiscardedMessages) {
  ThreadBlocker blocker;
  std::vector<std::string> messages;
  std::vector<std::string> expected_messages{"first"};
  {
    detail::LogQueue queue([&](LogLevel, std::string_view message) {
      blocker.block_thread();
      messages.emplace_back(message);
    });
    queue.post_message(LogLevel::kError, "first");
    blocker.wait_until_blocked();
    for (std::size_t index = 0; index < detail::LogQueue::kMaxQueuedMessages; ++index)
      queue.post_message(LogLevel::kError, expected_messages.emplace_back(std::to_string(index)));
    for (int index = 0; index < 3; ++index) queue.post_message(LogLevel::kError, "discarded");
    blocker.release_thread();
  }
  expected_messages.emplace_back("discarded 3 log messages: the output is too slow");
  EXPECT_EQ(messages, expected_messages);
}

}  // namespace
}  // namespace crpc::test
