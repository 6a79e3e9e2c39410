#pragma once

#include <string>
#include <string_view>

#include "crpc/types.h"

namespace ledger {

/// Writes a line to standard output and flushes it. A closed pipe does not end the process.
void print_line(std::string_view line);
/// Writes a line to standard error, with the program's name. Discards it if that output is full, because the
/// caller may be the thread that serves calls or handles signals.
void log_message(std::string_view message);
/// Returns text such as "85.2 us", "1.30 ms" or "infinite".
std::string format_latency(double microseconds);

/// Blocks SIGINT, SIGTERM, SIGQUIT, SIGHUP, SIGUSR1 and SIGPIPE. Call it before any thread starts.
void block_signals();
/// Returns the number of a pending SIGINT, SIGTERM, SIGQUIT, SIGHUP or SIGUSR1, or 0 after `timeout`.
int wait_for_signal(crpc::Duration timeout);
bool is_termination_signal(int signal_number);

}  // namespace ledger
