#include "replication/service/snapshot_job.h"

#include <fmt/format.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "replication/service/checksum.h"
#include "util/assert.h"
#include "util/exception_text.h"
#include "util/start_thread.h"

namespace crpc::replication {

// The size is not trusted, so the buffer grows only with the bytes that arrive.
ByteView SnapshotReader::read_sized_bytes() {
  constexpr std::uint64_t kMaxStepBytes = std::uint64_t{1} << 20;
  std::uint64_t size = 0;
  read_bytes(std::as_writable_bytes(std::span(&size, 1)));
  scratch_.truncate(0);
  while (scratch_.size() < size) {
    const std::size_t step = std::min(size - scratch_.size(), kMaxStepBytes);
    read_bytes({scratch_.append_space(step), step});
  }
  return scratch_.get_view();
}

namespace detail {
namespace {

/// With its header, a chunk fills a size class of the Buffers' pool.
constexpr std::size_t kChunkDataBytes = kMaxSnapshotChunkBytes - kChunkHeaderBytes;

struct SnapshotHeader {
  std::uint64_t magic = 0x70616e7363707263;  // "crpcsnap"
  /// ReplicatedState::get_entry_version.
  std::uint64_t version = kFirstEntryVersion;
};

}  // namespace

/// Runs one function over the state, which exchanges chunks with the log thread through a short queue.
class SnapshotJob {
 public:
  enum class Phase { kNotStarted, kRunning, kFinished, kFailed };

  explicit SnapshotJob(SnapshotContext& context) : context_(context) {}
  SnapshotJob(const SnapshotJob&) = delete;
  SnapshotJob& operator=(const SnapshotJob&) = delete;

  void start(std::function<void()> function, const std::function<void(const std::string&)>& report_failure) {
    const auto run = [this, function = std::move(function), &report_failure] {
      try {
        function();
        end_job(Phase::kFinished);
      } catch (...) {
        if (!is_cancelled_) report_failure(crpc::detail::describe_current_exception());
        end_job(Phase::kFailed);
      }
    };
    phase_ = Phase::kRunning;
    if (!context_.has_thread) return run();
    try {
      thread_ = crpc::detail::start_thread("crpc-snapshot", run);
    } catch (const Error&) {
      report_failure(crpc::detail::describe_current_exception());
      end_job(Phase::kFailed);
    }
  }
  void cancel() {
    {
      const std::scoped_lock lock(mutex_);
      is_cancelled_ = true;
    }
    changed_.notify_all();
  }
  /// A failure costs only speed.
  void set_affinity(std::span<const int> cpus) {
    if (cpus.empty() || !thread_.joinable()) return;
    cpu_set_t cpu_set;
    CPU_ZERO(&cpu_set);
    for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
    pthread_setaffinity_np(thread_.native_handle(), sizeof(cpu_set), &cpu_set);
  }
  Phase get_phase() const { return phase_; }

  // For the log thread.
  bool try_push_chunk(const SnapshotChunk& chunk) {
    const std::scoped_lock lock(mutex_);
    if (!has_room()) return false;
    chunks_.push_back(chunk);
    changed_.notify_all();
    return true;
  }
  std::optional<SnapshotChunk> try_pop_chunk() {
    const std::scoped_lock lock(mutex_);
    if (chunks_.empty()) return std::nullopt;
    changed_.notify_all();
    return take_front();
  }

  // For the function. They throw Error once the job is cancelled.
  void throw_if_cancelled() const {
    if (is_cancelled_.load(std::memory_order_relaxed)) throw Error("the snapshot is no longer needed");
  }
  void push_chunk(SnapshotChunk chunk) {
    std::unique_lock lock = wait_until([this] { return has_room(); });
    chunks_.push_back(std::move(chunk));
    lock.unlock();
    context_.wake();
  }
  SnapshotChunk pop_chunk() {
    std::unique_lock lock = wait_until([this] { return !chunks_.empty(); });
    SnapshotChunk chunk = take_front();
    lock.unlock();
    context_.wake();
    return chunk;
  }

 private:
  static constexpr std::size_t kMaxQueuedChunks = 2;

  void end_job(Phase phase) {
    phase_ = phase;
    context_.wake();
  }
  bool has_room() const { return chunks_.size() < kMaxQueuedChunks || !context_.has_thread; }
  SnapshotChunk take_front() {
    SnapshotChunk chunk = std::move(chunks_.front());
    chunks_.pop_front();
    return chunk;
  }
  std::unique_lock<std::mutex> wait_until(const std::function<bool()>& condition) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return is_cancelled_ || condition(); });
    throw_if_cancelled();
    return lock;
  }

  SnapshotContext& context_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<SnapshotChunk> chunks_;
  std::atomic<bool> is_cancelled_{false};
  std::atomic<Phase> phase_{Phase::kNotStarted};
  /// It is the last member, so that the destructor joins it first.
  std::jthread thread_;
};

namespace {

/// Lends the state to a new job, and cancels that job on destruction.
class JobHandle {
 public:
  explicit JobHandle(SnapshotContext& context)
      : context_(context), job_(std::make_shared<SnapshotJob>(context)) {
    CRPC_ASSERT(!context.is_state_lent);
    context.is_state_lent = true;
  }
  JobHandle(const JobHandle&) = delete;
  JobHandle& operator=(const JobHandle&) = delete;
  ~JobHandle() {
    job_->cancel();
    context_.ending_job = std::move(job_);
    collect_snapshot_job(context_);
  }

  SnapshotJob& get_job() const { return *job_; }

 private:
  SnapshotContext& context_;
  std::shared_ptr<SnapshotJob> job_;
};

/// The function of a source's job.
class ChunkWriter final : private SnapshotWriter {
 public:
  ChunkWriter(SnapshotContext& context, SnapshotJob& job) : context_(context), job_(job) {}

  void write_snapshot() {
    chunk_ = Buffer(kMaxSnapshotChunkBytes);
    write_message(SnapshotHeader{.version = context_.state.get_entry_version()});
    context_.state.write_snapshot(*this);
    write_message(extend_checksum(checksum_, get_used_bytes()));
    send_chunk(true);
  }

 private:
  void write_bytes(ByteView bytes) override {
    job_.throw_if_cancelled();
    while (!bytes.empty()) {
      const std::size_t size = std::min(bytes.size(), kChunkDataBytes - used_bytes_);
      std::memcpy(chunk_.data() + kChunkHeaderBytes + used_bytes_, bytes.data(), size);
      used_bytes_ += size;
      bytes = bytes.subspan(size);
      if (used_bytes_ == kChunkDataBytes) send_chunk(false);
    }
  }
  ByteView get_used_bytes() const { return chunk_.get_view().subspan(kChunkHeaderBytes, used_bytes_); }
  void send_chunk(bool is_last) {
    const ByteView bytes = get_used_bytes();
    checksum_ = extend_checksum(checksum_, bytes);
    context_.statistics.snapshot_bytes_written += std::exchange(used_bytes_, 0);
    job_.push_chunk(
        {.data = {std::exchange(chunk_, {}), bytes}, .is_last = is_last, .has_header_space = true});
    if (!is_last) chunk_ = Buffer(kMaxSnapshotChunkBytes);
  }

  SnapshotContext& context_;
  SnapshotJob& job_;
  Buffer chunk_;
  std::size_t used_bytes_ = 0;
  /// Of the earlier chunks.
  std::uint64_t checksum_ = 0;
};

/// The function of a sink's job.
class ChunkReader final : private SnapshotReader {
 public:
  ChunkReader(SnapshotContext& context, SnapshotJob& job) : context_(context), job_(job) {}

  void read_snapshot() {
    const auto header = read_message<SnapshotHeader>();
    if (header.magic != SnapshotHeader().magic) throw Error("it does not start with the magic number");
    if (header.version < kFirstEntryVersion || header.version > kMaxEntryVersion) {
      throw Error(fmt::format("it has format version {}, but this release reads only versions {} to {}",
                              header.version, kFirstEntryVersion, kMaxEntryVersion));
    }
    context_.state.read_snapshot(*this, header.version);
    const std::array<std::uint64_t, 2> expected_trailer{sizeof(checksum_),
                                                        extend_checksum(checksum_, get_read_bytes())};
    std::array<std::uint64_t, 2> trailer{};
    read_bytes(std::as_writable_bytes(std::span(trailer)));
    if (trailer != expected_trailer || find_unread_bytes())
      throw Error("it is damaged, or read_snapshot did not read exactly what write_snapshot wrote");
  }

 private:
  void read_bytes(std::span<std::byte> output) override {
    job_.throw_if_cancelled();
    while (!output.empty()) {
      if (!find_unread_bytes()) throw Error("read_snapshot reads more than write_snapshot wrote");
      const std::size_t size = std::min(output.size(), chunk_.data.bytes.size() - read_offset_);
      std::memcpy(output.data(), chunk_.data.bytes.data() + read_offset_, size);
      read_offset_ += size;
      output = output.subspan(size);
    }
  }
  ByteView get_read_bytes() const { return chunk_.data.bytes.first(read_offset_); }
  /// Advances to a chunk that has unread bytes. Returns false at the end of the snapshot.
  bool find_unread_bytes() {
    while (read_offset_ == chunk_.data.bytes.size()) {
      if (chunk_.is_last) return false;
      checksum_ = extend_checksum(checksum_, get_read_bytes());
      chunk_ = job_.pop_chunk();
      read_offset_ = 0;
      context_.statistics.snapshot_bytes_read += chunk_.data.bytes.size();
    }
    return true;
  }

  SnapshotContext& context_;
  SnapshotJob& job_;
  SnapshotChunk chunk_;
  std::size_t read_offset_ = 0;
  /// Of the earlier chunks.
  std::uint64_t checksum_ = 0;
};

class StateSource final : public SnapshotSource {
 public:
  explicit StateSource(SnapshotContext& context) : handle_(context) {
    SnapshotJob& job = handle_.get_job();
    job.start([&context, &job] { ChunkWriter(context, job).write_snapshot(); }, context.report_write_failure);
    job.set_affinity(context.source_cpus);
  }

  std::optional<SnapshotChunk> take_chunk() override { return handle_.get_job().try_pop_chunk(); }
  bool has_failed() override { return handle_.get_job().get_phase() == SnapshotJob::Phase::kFailed; }

 private:
  JobHandle handle_;
};

class StateSink final : public SnapshotSink {
 public:
  explicit StateSink(SnapshotContext& context) : context_(context), handle_(context) {
    if (context.has_thread) start_job();
  }

  bool offer_chunk(const SnapshotChunk& chunk) override {
    if (!handle_.get_job().try_push_chunk(chunk)) return false;
    if (chunk.is_last && !context_.has_thread) start_job();
    return true;
  }
  bool is_finished() override { return handle_.get_job().get_phase() == SnapshotJob::Phase::kFinished; }

 private:
  void start_job() {
    SnapshotJob& job = handle_.get_job();
    job.start([&context = context_, &job] { ChunkReader(context, job).read_snapshot(); },
              context_.report_read_failure);
  }

  SnapshotContext& context_;
  JobHandle handle_;
};

}  // namespace

std::unique_ptr<SnapshotSource> start_snapshot_source(SnapshotContext& context) {
  return std::make_unique<StateSource>(context);
}

std::unique_ptr<SnapshotSink> start_snapshot_sink(SnapshotContext& context) {
  return std::make_unique<StateSink>(context);
}

void collect_snapshot_job(SnapshotContext& context) {
  if (context.ending_job && context.ending_job->get_phase() != SnapshotJob::Phase::kRunning)
    join_snapshot_job(context);
}

void join_snapshot_job(SnapshotContext& context) {
  if (!context.ending_job) return;
  context.ending_job.reset();
  context.is_state_lent = false;
}

}  // namespace detail
}  // namespace crpc::replication
