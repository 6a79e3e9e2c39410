#include "util/thread_object.h"

#include <pthread.h>

#include <utility>

namespace crpc::detail {
namespace {

constinit thread_local ThreadObject* newest_object = nullptr;
pthread_key_t exit_key;
/// False if the process has no key left. The objects are then never freed.
bool has_exit_key = false;

[[gnu::constructor(101)]] void create_exit_key() {
  has_exit_key =
      pthread_key_create(&exit_key, [](void*) { delete std::exchange(newest_object, nullptr); }) == 0;
}

/// Keeps a thread that ends after `dlclose` from calling unmapped code. It runs after the static destructors,
/// which may still join threads.
[[gnu::destructor(101)]] void delete_exit_key() {
  if (has_exit_key) pthread_key_delete(exit_key);
}

}  // namespace

void attach_to_current_thread(std::unique_ptr<ThreadObject> object) {
  object->previous.reset(newest_object);
  newest_object = object.release();
  if (has_exit_key) pthread_setspecific(exit_key, newest_object);
}

}  // namespace crpc::detail
