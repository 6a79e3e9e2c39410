#include "replication/testing/simulated_disk.h"

#include <array>
#include <deque>

#include "replication/disk/data_directory.h"

namespace crpc::replication::detail {

struct SimulatedDisk::State {
  TaskScheduler scheduler;
  FaultGenerator generator;
  SimulatedDiskOptions options;
  SimulatedFileSystem files{generator.draw_integer()};
};

/// The disk threads of one open storage.
struct SimulatedDisk::Process : std::enable_shared_from_this<Process> {
  using TaskQueue = std::deque<std::function<void()>>;

  std::shared_ptr<State> state;
  /// The first task of each lane is scheduled.
  std::array<TaskQueue, 2> lanes;
  bool is_running = true;

  void post_task(TaskQueue& lane, std::function<void()> task) {
    if (!is_running) return;
    lane.push_back(std::move(task));
    if (lane.size() == 1) schedule_first_task(lane);
  }

  void schedule_first_task(TaskQueue& lane) {
    state->scheduler(state->generator.draw_duration(state->options.min_delay, state->options.max_delay),
                     [weak_process = weak_from_this(), &lane] {
                       const std::shared_ptr<Process> process = weak_process.lock();
                       if (!process || !process->is_running) return;
                       std::exchange(lane.front(), nullptr)();
                       lane.pop_front();
                       if (!lane.empty()) process->schedule_first_task(lane);
                     });
  }

  /// Runs a random part of the pending tasks, as if they had been in progress.
  void kill_process() {
    if (!std::exchange(is_running, false)) return;
    constexpr std::uint64_t kMaxOperationsPerTask = 10;
    state->files.fail_after_operations(state->generator.draw_integer(0, kMaxOperationsPerTask));
    const std::size_t first_lane = state->generator.draw_integer(0, 1);
    for (const std::size_t index : {first_lane, 1 - first_lane}) {
      if (!lanes[index].empty() && lanes[index].front()) lanes[index].front()();
    }
    state->files.fail_after_operations(SimulatedFileSystem::kUnlimited);
  }
};

class SimulatedDisk::Executor final : public DiskExecutor {
 public:
  explicit Executor(std::shared_ptr<Process> process) : process_(std::move(process)) {}

  void post_task(DiskLane lane, std::function<void()> task) override {
    process_->post_task(process_->lanes[static_cast<std::size_t>(lane)], std::move(task));
  }
  void stop_tasks() override { process_->kill_process(); }

 private:
  std::shared_ptr<Process> process_;
};

SimulatedDisk::SimulatedDisk(TaskScheduler scheduler, std::uint64_t seed, const SimulatedDiskOptions& options)
    : state_(std::make_shared<State>(State{std::move(scheduler), FaultGenerator(seed), options})) {}

std::unique_ptr<LogStorage> SimulatedDisk::open_log_storage(std::function<void()> wake) {
  const auto process = std::make_shared<Process>();
  process->state = state_;
  std::unique_ptr<LogStorage> storage = detail::open_log_storage(
      {state_, &state_->files}, std::make_unique<Executor>(process),
      [&is_running = process->is_running, wake = std::move(wake)] {
        if (is_running && wake) wake();
      },
      state_->generator.draw_integer() | 1, state_->options.segment_bytes);
  process_ = process;
  return storage;
}

void SimulatedDisk::crash() {
  if (const std::shared_ptr<Process> process = process_.lock()) process->kill_process();
  state_->files.lose_power();
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  crash();
  state_->files.restore_image(image, /*is_block_level=*/false);
}

void SimulatedDisk::roll_back_to_image(const DiskImage& image) {
  crash();
  state_->files.restore_image(image, /*is_block_level=*/true);
}

DiskImage SimulatedDisk::save_image() const { return state_->files.save_image(); }

void SimulatedDisk::set_capacity(std::uint64_t bytes) { state_->files.set_capacity(bytes); }

void SimulatedDisk::set_options(const SimulatedDiskOptions& options) { state_->options = options; }

SimulatedFileSystem& SimulatedDisk::get_file_system() { return state_->files; }

}  // namespace crpc::replication::detail
