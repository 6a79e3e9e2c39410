#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <string>

#include "crpc/types.h"

namespace crpc::test {

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "crpc-test-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) throw Error("cannot create " + pattern);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::string get_path(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

inline std::string read_whole_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

inline void write_whole_file(const std::filesystem::path& path, std::string_view contents) {
  std::ofstream(path, std::ios::binary) << contents;
}

/// Matches a callable that throws Error with `text` in its message.
inline auto throws_error(const std::string& text) {
  return ::testing::ThrowsMessage<Error>(::testing::HasSubstr(text));
}

/// The virtual time of a simulated store or disk.
class TaskTimeline {
 public:
  auto get_scheduler() {
    return
        [this](Duration delay, std::function<void()> task) { tasks_.emplace(now_ + delay, std::move(task)); };
  }

  bool run_next_task() {
    if (tasks_.empty()) return false;
    auto node = tasks_.extract(tasks_.begin());
    now_ = node.key();
    node.mapped()();
    return true;
  }

  void run_all_tasks() {
    while (run_next_task()) {
    }
  }

 private:
  Duration now_{};
  std::multimap<Duration, std::function<void()>> tasks_;
};

}  // namespace crpc::test
