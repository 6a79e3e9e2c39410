#pragma once

// Temporary instrumentation. If CRPC_TRACE_FILE names a file of sizeof(Trace) bytes, all processes of one
// machine record there the times of every 64th ledger call, and the time of their threads.

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <span>

namespace crpc::trace {

using Time = std::chrono::steady_clock::time_point;

struct alignas(64) CallTimes {
  Time scheduled, submitted, received, completed;
  std::array<Time, 4> transmitted;
  Time arrived, read, prepared, gathered, committed, applied, answered, repeated;
};

enum SystemCall { kSend, kReceive, kPoll };

struct alignas(64) ThreadTimes {
  std::array<char, 16> name;
  std::int64_t process_id, busy_ns;
  std::array<std::int64_t, 3> system_ns, system_call_count;
  std::int64_t sent_count, received_count, stall_count;
  std::array<std::int64_t, 3> padding;
  std::array<std::array<Time, 2>, 2040> stalls;
};

struct Trace {
  alignas(64) std::atomic<std::int64_t> thread_count;
  std::array<ThreadTimes, 64> threads;
  std::array<CallTimes, (1 << 20) - 2> calls;
  std::array<std::atomic<std::int64_t>, 32> totals;
};

inline Trace* map_trace() {
  const char* path = std::getenv("CRPC_TRACE_FILE");
  if (path == nullptr) return nullptr;
  return static_cast<Trace*>(
      mmap(nullptr, sizeof(Trace), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, open(path, O_RDWR), 0));
}
inline Trace* const shared_trace = map_trace();

inline int read_setting(const char* name, int default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoi(text) : default_value;
}

inline Time get_time() { return std::chrono::steady_clock::now(); }

inline CallTimes* find_call(std::uint64_t call_id) {
  if (call_id % 64 != 0 || shared_trace == nullptr || call_id / 64 >= shared_trace->calls.size()) [[likely]]
    return nullptr;
  return &shared_trace->calls[call_id / 64];
}
/// `message` is a request, a command or a response of the ledger, all of which start with the call id.
inline CallTimes* find_call(std::span<const std::byte> message) {
  if (message.size() < 16 || message.size() > 512) return nullptr;
  std::uint64_t call_id = 0;
  std::memcpy(&call_id, message.data(), sizeof call_id);
  return find_call(call_id);
}

struct PollTimes {
  ThreadTimes* thread = nullptr;
  Time start_time;
  std::array<std::int64_t, 3> system_ns{}, system_call_count{};
  std::array<std::int64_t, 8> events{};
};
inline thread_local PollTimes poll_times;

/// TOGGLE selects a variant that is on in every second period of 50 ms.
inline const int toggled_variant = read_setting("TOGGLE", 0);
inline bool is_toggled(int variant) {
  return variant == toggled_variant && poll_times.start_time.time_since_epoch().count() / 50'000'000 % 2 != 0;
}

struct SystemCallTimer {
  ~SystemCallTimer() {
    if (shared_trace == nullptr) return;
    poll_times.system_ns[kind] += (get_time() - start_time).count();
    ++poll_times.system_call_count[kind];
  }
  SystemCall kind;
  Time start_time = shared_trace != nullptr ? get_time() : Time{};
};

inline void begin_poll(Time now) {
  if (shared_trace == nullptr) return;
  PollTimes& poll = poll_times;
  if (poll.thread == nullptr) {
    poll.thread = &shared_trace->threads[shared_trace->thread_count++ % 64];
    pthread_getname_np(pthread_self(), poll.thread->name.data(), poll.thread->name.size());
    poll.thread->process_id = getpid();
  } else if (now - poll.start_time > std::chrono::microseconds(500)) {
    poll.thread->stalls[poll.thread->stall_count++ % poll.thread->stalls.size()] = {poll.start_time, now};
  }
  poll = {poll.thread, now};
}

inline void end_busy_poll(Time now) {
  PollTimes& poll = poll_times;
  if (poll.thread == nullptr) return;
  if (poll.events[7] != 0) {
    auto& totals = shared_trace->totals;
    if (poll.events[0] != 0) ++totals[16];
    if (poll.events[1] != 0) totals[17] += poll.events[1];
    if (now - poll.start_time > std::chrono::microseconds(500)) {
      ++totals[8];
      totals[9] += (now - poll.start_time).count() / 1000;
      totals[10] += poll.system_ns[0] / 1000;
      totals[11] += poll.system_ns[1] / 1000;
      for (int i = 0; i < 7; ++i) totals[i] += poll.events[i];
    }
  }
  poll.thread->busy_ns += (now - poll.start_time).count();
  for (const SystemCall kind : {kSend, kReceive, kPoll}) {
    poll.thread->system_ns[kind] += poll.system_ns[kind];
    poll.thread->system_call_count[kind] += poll.system_call_count[kind];
  }
}

inline int count_messages(std::int64_t ThreadTimes::*counter, int result) {
  if (poll_times.thread != nullptr && result > 0) poll_times.thread->*counter += result;
  return result;
}

}  // namespace crpc::trace
