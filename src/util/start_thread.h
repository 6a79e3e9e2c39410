#pragma once

#include <pthread.h>

#include <string>
#include <system_error>
#include <thread>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// Starts a thread named `name` that runs `function`. Throws Error.
template <class Function>
std::jthread start_thread(const std::string& name, Function function) {
  try {
    std::jthread thread(std::move(function));
    pthread_setname_np(thread.native_handle(), name.c_str());
    return thread;
  } catch (const std::system_error& error) {
    throw Error("cannot start the thread " + name + ": " + error.code().message());
  }
}

}  // namespace crpc::detail
