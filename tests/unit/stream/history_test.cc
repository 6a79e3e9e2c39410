// Writers replicate logs under overlapping faults. The servers' records must explain every claim of a writer.
// STREAM_SEEDS=A-B selects the seeds.
#include <deque>
#include <random>

#include "unit/stream/stream_fixture.h"

namespace crpc::stream_test {
namespace {

/// What both sides have recorded about one stream.
struct StreamRecord {
  std::size_t open_count = 0;
  StreamPosition start_position = 0;
  /// The handler has applied the messages from `start_position` to here.
  StreamPosition applied_position = 0;
  std::map<StreamPosition, std::size_t> message_sizes;
  /// The most definite claims that the writer has made at any time.
  StreamPosition confirmed_position = 0;
  StreamPosition unapplied_position = ~StreamPosition{0};
};

struct Coverage {
  std::size_t applied_count = 0;
  std::size_t applied_unknown_count = 0;
  std::size_t unapplied_unknown_count = 0;
  std::size_t unapplied_count = 0;
  std::size_t resumed_stream_count = 0;
};

class StreamScenario {
 public:
  StreamScenario(std::uint64_t seed, Coverage& coverage)
      : random_(seed), coverage_(coverage), simulation_({.seed = seed}) {
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      const MethodOptions options{.dispatch = draw_below(3) == 0 ? Dispatch::kWorkerPool : Dispatch::kInline};
      const StreamLimits limits{.max_reorder_bytes = draw_below(4) == 0 ? 20'000U : 1U << 28,
                                .idle_timeout = 1s};
      nodes_.push_back(&simulation_.add_service(
          [this, index, options, limits](Server& server, Client&) {
            servers_[index] = &server;
            register_stream(
                server, kStream, [this, index](ServerCall& call) { return accept_stream(index, call); },
                options, limits);
            return nullptr;
          },
          {.thread_count = 1 + draw_below(3),
           .log = discard_log,
           .service_name = ServiceName::make_unnamed()}));
    }
    const ServerName name = name_.emplace(std::vector{nodes_[0]->get_address(), nodes_[1]->get_address()});
    // Two machines may write the same log, as an old and a new primary do.
    for (int index = 0; index < 3; ++index) {
      const Tuning tuning{.give_up_timeout = draw_below(2) == 0 ? Duration(200ms) : Duration(30s)};
      nodes_.push_back(
          &simulation_.add_client({.tuning = tuning, .log = discard_log}, [this, name](Endpoint& endpoint) {
            const SessionOptions options{.slot_count = draw_below(4) == 0 ? 2U : 32U,
                                         .service_name = ServiceName::make_unnamed()};
            spawn_task(run_writer(endpoint.open_session(name, options), draw_below(2) == 0 ? "even" : "odd"));
          }));
    }
  }

  void run_scenario() {
    const double loss = 0.02 * static_cast<double>(draw_below(6));
    simulation_.set_default_link({.faults = {.loss = loss, .duplicate = 0.02, .reorder = 0.05}});
    for (int step = 0; step < 25; ++step) {
      simulation_.run_for(1ms * draw_below(150));
      inject_fault();
      if (draw_below(5) == 0) replace_addresses();
    }
    simulation_.run_for(2s);  // Every fault ends.
    simulation_.heal_partitions();
    is_stopping_ = true;
    EXPECT_TRUE(simulation_.run_until([this] { return writer_count_ == 0; }, 60s));
    EXPECT_TRUE(simulation_.run_until([this] { return handler_token_.use_count() == 1; }, 3s));
    simulation_.run_for(2s);
    for (const StreamRecord& record : records_) check_record(record);
  }

 private:
  struct Log {
    StreamPosition size = 0;
    bool is_in_handler = false;
  };

  std::size_t draw_below(std::size_t limit) { return random_() % limit; }

  void replace_addresses() {
    const std::size_t index = draw_below(servers_.size());
    std::vector addresses{nodes_[index]->get_address()};
    if (draw_below(2) == 0) addresses.push_back(nodes_[1 - index]->get_address());
    name_->set_addresses(addresses);
  }

  void inject_fault() {
    const std::size_t index = draw_below(nodes_.size());
    testing::Node& node = *nodes_[index];
    const Duration duration = draw_below(3) == 0 ? 1ms * draw_below(1500) : 1ms * draw_below(50);
    if (!node.is_running() || node.is_paused()) return;
    const auto restart_later = [&] {
      simulation_.schedule_task(duration, [&node] { node.is_running() ? node.restart() : node.start(); });
    };
    const std::size_t kind = draw_below(5);
    if (kind == 0) {
      draw_below(2) == 0 ? node.crash() : node.stop();
      restart_later();
    } else if (kind == 1) {
      node.pause();
      simulation_.schedule_task(duration, [&node] { node.resume(); });
    } else if (kind == 2 && index < servers_.size()) {
      servers_[index]->post_task(0, [](Endpoint& endpoint) { endpoint.start_drain(); });
      restart_later();
    } else {
      simulation_.partition_one_way(node, *nodes_[draw_below(nodes_.size())]);
      simulation_.schedule_task(duration, [this] { simulation_.heal_partitions(); });
    }
  }

  /// A server's logs survive its crashes.
  StreamHandler accept_stream(std::size_t server_index, ServerCall& call) {
    if (draw_below(10) == 0) {
      call.redirect(nodes_[1 - server_index]->get_address());
      return {};
    }
    const std::size_t record_index = std::stoul(std::string(call.get_metadata().find("record").value()));
    Log& log = logs_[{server_index, std::string(as_text(call.request()))}];
    StreamRecord& record = records_[record_index];
    EXPECT_EQ(++record.open_count, 1U);
    record.start_position = record.applied_position = log.size;
    coverage_.resumed_stream_count += log.size > 0 ? 1 : 0;
    return {[this, record_index, &log, token = handler_token_](StreamMessage& message) {
              return apply_message(record_index, log, message);
            },
            log.size};
  }

  Task<> apply_message(std::size_t record_index, Log& log, StreamMessage& message) {
    EXPECT_FALSE(std::exchange(log.is_in_handler, true));
    bool is_process_alive = true;
    if (Endpoint::get_current() != nullptr && draw_below(20) == 0)
      is_process_alive = co_await sleep_for(1ms * draw_below(draw_below(30) == 0 ? 400 : 3));
    log.is_in_handler = false;
    if (!is_process_alive || draw_below(1500) == 0) co_return message.reject("rejected");
    if (draw_below(3000) == 0) throw std::runtime_error("before the effect");
    StreamRecord& record = records_[record_index];
    const StreamPosition position = message.get_position();
    EXPECT_EQ(position, log.size++);
    EXPECT_EQ(position, record.applied_position++);
    const Buffer expected = make_message(record_index << 32 | position, record.message_sizes.at(position));
    EXPECT_TRUE(is_same_message(message.get_bytes(), expected));
    if (draw_below(3000) == 0) throw std::runtime_error("after the effect");
  }

  /// Writes streams until its endpoint is destroyed, or until one succeeds after the last fault.
  Task<> run_writer(Session session, std::string name) {
    ++writer_count_;
    for (bool is_running = true; is_running;) {
      const bool is_last_attempt = is_stopping_;
      const bool is_complete = co_await write_stream(session, name);
      is_running = co_await sleep_for(session, 1ms * draw_below(100));
      is_running = is_running && !(is_last_attempt && is_complete);
    }
    --writer_count_;
  }

  Task<bool> write_stream(Session session, std::string name) {
    const std::size_t record_index = records_.size();
    StreamRecord& record = records_.emplace_back();
    Metadata metadata;
    metadata.set("record", std::to_string(record_index));
    const StreamOptions options{.name = name,
                                .window_bytes = std::size_t{1} << (10 + draw_below(11)),
                                .timeout = 1ms * (50 + draw_below(600)),
                                .max_batch_bytes = std::size_t{1} << (6 + draw_below(10)),
                                .max_outstanding_calls = static_cast<std::uint32_t>(1 + draw_below(16)),
                                .metadata = metadata};
    const StreamWriter writer = co_await open_stream(session, kStream, options);
    if (!writer.is_open()) co_return false;
    EXPECT_EQ(writer.get_progress().write_position, record.start_position);

    for (std::size_t count = draw_below(150); count > 0; --count) {
      const StreamPosition position = writer.get_progress().write_position;
      const std::size_t size = record.message_sizes[position] =
          draw_below(draw_below(15) == 0 ? 60'000 : 300);
      Task<std::optional<StreamPosition>> write =
          writer.write(make_message(record_index << 32 | position, size));
      const std::optional<StreamPosition> written_position = co_await write;
      record_progress(record, writer.get_progress());
      if (!written_position) break;
      EXPECT_EQ(written_position, position);
      check_window(record, position, options.window_bytes);
      if (draw_below(10) == 0) co_await sleep_for(session, 1ms * draw_below(10));
    }
    if (draw_below(10) == 0) co_return false;  // The destructor closes the stream.
    const StreamProgress progress = co_await writer.close();
    record_progress(record, progress);
    EXPECT_TRUE(progress.is_ended);
    EXPECT_LE(progress.unapplied_position, progress.write_position);
    EXPECT_TRUE(!progress.is_ok() || progress.confirmed_position == progress.write_position);
    coverage_.unapplied_count += progress.write_position - progress.unapplied_position;
    co_return progress.is_ok();
  }

  static void record_progress(StreamRecord& record, const StreamProgress& progress) {
    EXPECT_GE(progress.confirmed_position, record.confirmed_position);
    EXPECT_LE(progress.confirmed_position, record.applied_position);
    EXPECT_LE(progress.unapplied_position, record.unapplied_position);
    record.confirmed_position = progress.confirmed_position;
    record.unapplied_position = progress.unapplied_position;
  }

  static void check_window(const StreamRecord& record, StreamPosition last_position,
                           std::size_t window_bytes) {
    std::size_t unapplied_bytes = 0;
    for (StreamPosition position = record.applied_position; position <= last_position; ++position)
      unapplied_bytes += record.message_sizes.at(position);
    EXPECT_TRUE(unapplied_bytes <= window_bytes || record.applied_position == last_position);
  }

  void check_record(const StreamRecord& record) {
    EXPECT_LE(record.applied_position, record.unapplied_position);
    coverage_.applied_count += record.applied_position - record.start_position;
    if (record.unapplied_position == ~StreamPosition{0}) return;
    coverage_.applied_unknown_count += record.applied_position - record.confirmed_position;
    coverage_.unapplied_unknown_count += record.unapplied_position - record.applied_position;
  }

  std::mt19937_64 random_;
  Coverage& coverage_;
  std::deque<StreamRecord> records_;
  std::map<std::pair<std::size_t, std::string>, Log> logs_;
  std::shared_ptr<int> handler_token_ = std::make_shared<int>();
  std::size_t writer_count_ = 0;
  bool is_stopping_ = false;
  std::optional<MutableServerName> name_;
  std::array<Server*, 2> servers_{};
  /// The servers come first.
  std::vector<testing::Node*> nodes_;
  testing::Simulation simulation_;
};

TEST(StreamHistoryTest, RecordsExplainEveryClaimUnderOverlappingFaults) {
  const char* variable = std::getenv("STREAM_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::string seeds = variable != nullptr ? variable : "1-12";
  const std::uint64_t last_seed = std::stoull(seeds.substr(seeds.find('-') + 1));
  Coverage coverage;
  for (std::uint64_t seed = std::stoull(seeds); seed <= last_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    StreamScenario(seed, coverage).run_scenario();
  }
  std::cout << coverage.applied_count << " messages applied, " << coverage.unapplied_count
            << " reported as not applied, " << coverage.applied_unknown_count << " + "
            << coverage.unapplied_unknown_count << " unknown (applied + not), "
            << coverage.resumed_stream_count << " streams resumed\n";
  if (variable != nullptr) return;
  EXPECT_GT(coverage.applied_unknown_count, 0U);
  EXPECT_GT(coverage.unapplied_unknown_count, 0U);
  EXPECT_GT(coverage.unapplied_count, 0U);
  EXPECT_GT(coverage.resumed_stream_count, 0U);
}

}  // namespace
}  // namespace crpc::stream_test
