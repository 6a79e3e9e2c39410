#include "common/line_writer.h"

#include <poll.h>
#include <unistd.h>

#include <thread>

namespace ledger {
namespace {

/// Does not use stdio, whose flush at exit would wait for a blocked write.
void write_standard_output(std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = write(STDOUT_FILENO, text.data(), text.size());
    if (byte_count > 0) {
      text.remove_prefix(static_cast<std::size_t>(byte_count));
    } else if (byte_count < 0 && errno == EAGAIN) {
      pollfd output{STDOUT_FILENO, POLLOUT, 0};
      poll(&output, 1, -1);
    } else if (byte_count == 0 || errno != EINTR) {
      return;
    }
  }
}

}  // namespace

LineWriter& LineWriter::get_instance() {
  static auto* const instance = new LineWriter;  // Never freed, because its thread may be blocked at exit.
  return *instance;
}

LineWriter::LineWriter() {
  std::thread([this] { write_lines(); }).detach();
}

void LineWriter::post_line(std::string_view line) {
  const std::lock_guard lock(mutex_);
  if (lines_.size() == kMaxQueuedLines) lines_.pop_front();
  lines_.emplace_back(line) += '\n';
  condition_.notify_all();
}

bool LineWriter::wait_until_written(crpc::Duration timeout) {
  std::unique_lock lock(mutex_);
  return condition_.wait_for(lock, timeout, [this] { return lines_.empty() && !is_writing_; });
}

void LineWriter::write_lines() {
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return !lines_.empty(); });
    const std::string line = std::move(lines_.front());
    lines_.pop_front();
    is_writing_ = true;
    lock.unlock();
    write_standard_output(line);
    lock.lock();
    is_writing_ = false;
    condition_.notify_all();
  }
}

}  // namespace ledger
