#include "common/console.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

#include "common/clock.h"
#include "workload/latency_summary.h"

namespace ledger {
namespace {

sigset_t make_control_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGQUIT, SIGHUP, SIGUSR1})
    sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void print_line(std::string_view line) { std::cout << fmt::format("{}\n", line) << std::flush; }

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
  sigaddset(&signals, SIGPIPE);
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
