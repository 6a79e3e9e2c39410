#include "util/fork_detector.h"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <system_error>

#include "crpc/types.h"
#include "util/standard_error.h"

namespace crpc::detail {

ForkDetector::ForkDetector() {
  static const int error = pthread_atfork(nullptr, nullptr, [] { ++process_generation; });
  if (error != 0) throw Error("pthread_atfork failed: " + std::generic_category().message(error));
}

void ForkDetector::throw_inherited_error(std::string_view class_name) {
  throw Error(
      fmt::format("this {} was inherited through fork: the child process must create its own", class_name));
}

void exit_forked_child() noexcept {
  // The parent may be waiting for this process.
  try_write_standard_error(
      {"crpc: error: a child process returned from the handler, callback or task that called "
       "fork: it must call exec or _exit there\n"});
  _exit(EXIT_FAILURE);
}

void retain_inherited_object(const void* object) {
  struct Node {
    const void* object;
    const Node* next;
  };
  [[gnu::used]] static std::atomic<const Node*> head{nullptr};
  auto* node = new Node{object, nullptr};
  node->next = head.exchange(node);
}

}  // namespace crpc::detail
