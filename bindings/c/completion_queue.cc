// Completion queues of the C API.

#include <fmt/format.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <deque>
#include <utility>
#include <vector>

#include "handles.h"
#include "util/fork_detector.h"

using crpc::c::require_argument;

// NOLINTNEXTLINE(readability-identifier-naming): crpc_c.h declares the name.
struct crpc_completion_queue {
 public:
  explicit crpc_completion_queue(int descriptor) : descriptor_(descriptor) {}
  crpc_completion_queue(const crpc_completion_queue&) = delete;
  crpc_completion_queue& operator=(const crpc_completion_queue&) = delete;
  ~crpc_completion_queue() { close_descriptor(); }

  /// An inherited queue has the parent's completions and eventfd, and its mutex may be locked for ever.
  const crpc::detail::ForkDetector& get_fork_detector() const { return fork_detector_; }
  int get_descriptor() const { return fork_detector_.is_inherited() ? -1 : descriptor_; }
  void close_descriptor() const { close(descriptor_); }

  void add_completion(crpc_completion completion, const crpc::CallResult& result) {
    completion.status = static_cast<crpc_status>(result.status);
    completion.execution = static_cast<crpc_execution>(result.execution);
    const crpc::ByteView response = result.response();
    completion.response_size = response.size();
    const std::lock_guard lock(mutex_);
    if (result.is_ok() && response.size() <= kMaxCopiedBytes && result.get_completion().timing == nullptr) {
      filled_.responses.insert(filled_.responses.end(), response.begin(), response.end());
    } else {
      completion.result = filled_.results.emplace_back(new crpc_result{result}).get();
    }
    filled_.completions.push_back(completion);
    // Once the mutex is free, the consumer may take this completion and destroy the queue.
    if (std::exchange(is_consumer_waiting_, false)) eventfd_write(descriptor_, 1);
  }

  std::span<const crpc_completion> take_completions() {
    if (fork_detector_.is_inherited()) return {};
    taken_.completions.clear();
    taken_.responses.clear();
    taken_.results.clear();
    {
      const std::lock_guard lock(mutex_);
      std::swap(filled_, taken_);
      is_consumer_waiting_ = taken_.completions.empty();
    }
    const std::byte* next_response = taken_.responses.data();
    for (crpc_completion& completion : taken_.completions) {
      completion.response = completion.result != nullptr
                                ? completion.result->value.response().data()
                                : std::exchange(next_response, next_response + completion.response_size);
    }
    return taken_.completions;
  }

 private:
  /// A larger response is in a Buffer, which a result shares without a copy.
  static constexpr std::size_t kMaxCopiedBytes = 2048;

  struct Batch {
    std::vector<crpc_completion> completions;
    /// Those of the completions without a result, one after another.
    std::vector<std::byte> responses;
    std::vector<std::unique_ptr<crpc_result>> results;
  };

  const crpc::detail::ForkDetector fork_detector_;
  int descriptor_;
  std::mutex mutex_;
  Batch filled_;
  bool is_consumer_waiting_ = true;
  Batch taken_;
};

crpc_error* crpc_completion_queue_create(crpc_completion_queue** queue) {
  return crpc::c::catch_errors([&] {
    *require_argument(queue, "queue") = nullptr;
    const int descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (descriptor < 0) throw fmt::system_error(errno, "cannot create an eventfd");
    *queue = new crpc_completion_queue(descriptor);
  });
}

int crpc_completion_queue_get_descriptor(const crpc_completion_queue* queue) {
  return queue->get_descriptor();
}

size_t crpc_completion_queue_take(crpc_completion_queue* queue, const crpc_completion** completions) {
  const std::span<const crpc_completion> batch = queue->take_completions();
  *completions = batch.data();
  return batch.size();
}

void crpc_completion_queue_destroy(crpc_completion_queue* queue) {
  if (queue == nullptr || !queue->get_fork_detector().is_inherited()) return crpc::c::destroy_handle(queue);
  const crpc::c::CancellationBlocker blocker;
  queue->close_descriptor();
  crpc::detail::retain_inherited_object(queue);
}

crpc::CallCallback crpc::c::make_queue_callback(crpc_completion_queue* queue, std::uint64_t tag) {
  require_argument(queue, "queue")->get_fork_detector().check_not_inherited("completion queue");
  return [queue, tag](const CallResult& result) { queue->add_completion({.tag = tag}, result); };
}

uint64_t crpc_derive_method_id(const char* method_name) { return crpc::derive_method_id(method_name); }

crpc_submission crpc_session_submit(crpc_session* session, uint64_t method, const void* request,
                                    size_t request_size, int64_t timeout_ns, const crpc_call_options* options,
                                    bool resolves, crpc_completion_queue* queue, uint64_t tag) {
  crpc_submission submission{};
  submission.error = crpc::c::catch_errors([&] {
    crpc::CallCallback callback = crpc::c::make_queue_callback(queue, tag);
    crpc::CallOptions call_options = crpc::c::copy_options(options);
    if (timeout_ns != 0) call_options.timeout = crpc::Duration(timeout_ns);
    if (resolves) {
      call_options.on_resolution = [queue, tag](const crpc::CallResult& result) {
        queue->add_completion({.tag = tag, .is_resolution = true}, result);
      };
    }
    submission.call_id = require_argument(session, "session")
                             ->value.call(method, crpc::c::make_view(request, request_size, "request"),
                                          call_options, std::move(callback));
  });
  return submission;
}
