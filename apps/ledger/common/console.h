#pragma once

#include <string>
#include <string_view>

#include "crpc/types.h"

namespace ledger {

/// Queues a line for standard output, and never blocks. A closed pipe does not end the process.
void post_line(std::string_view line);
/// Waits up to 2 s for the queued lines. Returns false if some are still unwritten.
bool flush_lines();
/// As post_line, and waits until the line is written. Throws crpc::Error if standard output stays full and a
/// termination signal arrives.
void print_line(std::string_view line);
/// Writes a line to standard error, with the program's name. Discards it if that output is full, because the
/// caller may be the thread that serves calls or handles signals.
void log_message(std::string_view message);
/// Returns text such as "85.2 us", "1.30 ms" or "infinite".
std::string format_latency(double microseconds);

/// Blocks SIGINT, SIGTERM, SIGQUIT, SIGHUP, SIGUSR1, SIGPIPE and SIGXFSZ. Call it before any thread starts.
void block_signals();
/// Returns the number of a pending SIGINT, SIGTERM, SIGQUIT, SIGHUP or SIGUSR1, or 0 after `timeout`.
int wait_for_signal(crpc::Duration timeout);
bool is_termination_signal(int signal_number);

}  // namespace ledger
