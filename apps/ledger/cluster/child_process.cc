#include "cluster/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>

#include "crpc/types.h"

namespace ledger {

constexpr int kReadTimeoutMs = 120'000;

ChildProcess::ChildProcess(const std::string& executable, Arguments arguments)
    : description_("crpc-ledger " + arguments.front()) {
  arguments.insert(arguments.begin(), executable);
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw fmt::system_error(errno, "pipe2");
  output_.emplace(ends[0], "pipe2");
  const Descriptor write_end(ends[1], "pipe2");

  const pid_t parent_pid = getpid();
  pid_ = fork();
  if (pid_ < 0) throw fmt::system_error(errno, "cannot start {}", description_);
  if (pid_ > 0) return;
  // A separate process group: Ctrl-C reaches only the parent, which stops its children in order.
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent_pid && dup2(write_end.get_number(), STDOUT_FILENO) >= 0)
    execv(pointers[0], pointers.data());
  _exit(127);
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  wait_for_exit();
}

void ChildProcess::send_signal(int signal_number) const {
  if (!exit_code_) kill(pid_, signal_number);
}

bool ChildProcess::wait_until_readable(int timeout_ms) const {
  pollfd descriptor{.fd = output_->get_number(), .events = POLLIN};
  return poll(&descriptor, 1, timeout_ms) > 0;
}

std::string ChildProcess::read_line(std::string_view prefix) {
  while (true) {
    if (const std::size_t end = buffer_.find('\n'); end != std::string::npos) {
      std::string line = buffer_.substr(0, end);
      buffer_.erase(0, end + 1);
      if (line.starts_with(prefix)) return line;
      continue;
    }
    if (!wait_until_readable(kReadTimeoutMs)) {
      throw crpc::Error(
          fmt::format("{} (pid {}) printed nothing for {} ms", description_, pid_, kReadTimeoutMs));
    }
    std::array<char, 4096> block{};
    const ssize_t size = read(output_->get_number(), block.data(), block.size());
    if (size <= 0)
      throw crpc::Error(fmt::format("{} (pid {}) exited with code {}", description_, pid_, wait_for_exit()));
    buffer_.append(block.data(), size);
  }
}

std::string ChildProcess::read_listen_address() {
  constexpr std::string_view kPrefix = "listening on ";
  return read_line(kPrefix).substr(kPrefix.size());
}

nlohmann::json ChildProcess::read_json() { return nlohmann::json::parse(read_line("{")); }

int ChildProcess::wait_for_exit() {
  if (!exit_code_) {
    int status = 0;
    waitpid(pid_, &status, 0);
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return *exit_code_;
}

std::string make_listen_address() {
  static int port = 7400;
  const pid_t pid = getpid();
  return fmt::format("127.{}.{}.{}:{}", 128 + (pid >> 16), (pid >> 8) % 256, pid % 256, port++);
}

Arguments join_arguments(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace ledger
