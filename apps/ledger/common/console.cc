#include "common/console.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>

#include "common/clock.h"
#include "common/line_writer.h"
#include "workload/latency_summary.h"

namespace ledger {
namespace {

constexpr crpc::Duration kFlushTimeout = std::chrono::seconds(2);

sigset_t make_control_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGQUIT, SIGHUP, SIGUSR1})
    sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void post_line(std::string_view line) { LineWriter::get_instance().post_line(line); }

bool flush_lines() { return LineWriter::get_instance().wait_until_written(kFlushTimeout); }

void print_line(std::string_view line) {
  post_line(line);
  while (!flush_lines()) {
    if (const int signal_number = wait_for_signal({}); is_termination_signal(signal_number))
      throw crpc::Error(
          fmt::format("signal {} ended the wait for standard output, which is full", signal_number));
  }
}

void log_message(std::string_view message) {
  if (pollfd output{STDERR_FILENO, POLLOUT, 0}; poll(&output, 1, 0) != 1 || output.revents != POLLOUT) return;
  std::fputs(fmt::format("crpc-ledger: {}\n", message).c_str(), stderr);
}

std::string format_latency(double microseconds) {
  if (microseconds >= kInfiniteLatencyUs) return "infinite";
  return microseconds < 1000 ? fmt::format("{:.1f} us", microseconds)
                             : fmt::format("{:.2f} ms", microseconds / 1000);
}

void block_signals() {
  sigset_t signals = make_control_signal_set();
  for (const int signal_number : {SIGPIPE, SIGXFSZ}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

int wait_for_signal(crpc::Duration timeout) {
  const sigset_t signals = make_control_signal_set();
  const timespec time = to_timespec(timeout);
  return std::max(sigtimedwait(&signals, nullptr, &time), 0);
}

bool is_termination_signal(int signal_number) {
  return signal_number == SIGINT || signal_number == SIGTERM || signal_number == SIGQUIT ||
         signal_number == SIGHUP;
}

}  // namespace ledger
