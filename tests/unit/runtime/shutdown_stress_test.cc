// Closes and destroys the public objects in a random order, under load. The sanitizers are the main check.
// The seed fixes the actions, but not their interleaving. CRPC_TEST_SEED selects the first seed.

#include <cstdlib>
#include <deque>
#include <random>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

class ShutdownStressRun {
 public:
  explicit ShutdownStressRun(std::uint32_t seed) : random_(seed) {
    server_.emplace(ServerOptions{.listen = "127.0.0.1:0",
                                  .thread_count = 1 + random_() % 2,
                                  .credentials = key_,
                                  .log = discard_log,
                                  .service_name = ServiceName::make_unnamed()});
    const auto answer_call = [](ServerCall call) { call.respond(call.share_request()); };
    server_->register_method(kInlineEcho, answer_call);
    server_->register_method(kWorkerEcho, answer_call, Dispatch::kWorkerPool);
    server_->register_method(kRefuse, [](ServerCall call) { call.refuse("busy"); });
    server_->register_method(
        kRedirect, [address = server_->get_local_address()](ServerCall call) { call.redirect(address); });
    server_->register_method(kSlowEcho, [](ServerCall call) -> Task<> {
      if (co_await sleep_for(5ms)) call.respond(call.share_request());
    });
    register_stream(*server_, kStreamMethod, [](ServerCall&) { return [](StreamMessage&) {}; },
                    {.dispatch = random_() % 2 == 0 ? Dispatch::kInline : Dispatch::kWorkerPool});
    server_->start();
    client_.emplace(
        ClientOptions{.thread_count = 1 + random_() % 2, .credentials = key_, .log = discard_log});
  }

  void run_and_check() {
    const std::vector<Session> sessions = open_sessions(*client_);
    std::vector<std::jthread> threads;
    threads.reserve(3);
    for (int count = 0; count < 2; ++count) {
      threads.emplace_back([this, &sessions, seed = random_()](const std::stop_token& stop_token) {
        Load load{sessions, std::mt19937(seed)};
        while (!stop_token.stop_requested()) run_action(load, /*may_block=*/true);
      });
    }
    threads.emplace_back(
        [this, address = server_->get_local_address(), seed = random_()] { run_endpoint(address, seed); });

    std::vector<std::function<void()>> steps{[&] { client_.reset(); },
                                             [&] { sessions[random_() % sessions.size()].close(); },
                                             [&] {
                                               const std::jthread draining_thread([this] {
                                                 [[maybe_unused]] const bool is_drained = server_->drain(1h);
                                               });
                                               server_->stop();
                                             }};
    std::shuffle(steps.begin(), steps.end(), random_);
    for (const auto& step : steps) {
      const std::uint64_t action_count = action_count_ + random_() % 200;
      EXPECT_TRUE(wait_until([&] { return action_count_ >= action_count; }));
      step();
    }
    server_.reset();
    threads.clear();
    EXPECT_EQ(missing_callback_count_, 0);
  }

 private:
  enum : MethodId { kInlineEcho = 1, kWorkerEcho, kRefuse, kRedirect, kSlowEcho, kStreamMethod };

  /// The state of one submitting thread.
  struct Load {
    std::vector<Session> sessions;
    std::mt19937 random;
    std::deque<std::pair<Session, CallId>> calls{};
    std::shared_ptr<Collector<StreamWriter>> new_writers = std::make_shared<Collector<StreamWriter>>();
    std::deque<StreamWriter> writers{};
  };

  static void discard_log(LogLevel /*level*/, std::string_view /*message*/) {}

  template <class Owner>
  std::vector<Session> open_sessions(Owner& owner, std::optional<Address> address = {}) const {
    if (!address) address = server_->get_local_address();
    SessionOptions options{
        .slot_count = 4, .max_queued_calls = 16, .service_name = ServiceName::make_unnamed()};
    const Session limited_session = owner.open_session(*address, options);
    options.connection_index = 1;
    options.balancing_policy = BalancingPolicy::kFewestOutstanding;
    const RetryOptions retry_options{.resolution_timeout = 10ms,
                                     .is_idempotent = [](MethodId) { return true; }};
    return {limited_session, make_retrying_session(limited_session, retry_options),
            make_retrying_session(owner.open_session(*address, kUnnamedSession), retry_options),
            make_retrying_session(owner.open_session(MutableServerName({*address}), options), retry_options)};
  }

  void run_endpoint(const Address& address, std::uint32_t seed) {
    std::optional<Endpoint> endpoint(std::in_place, EndpointOptions{.credentials = key_, .log = discard_log});
    Load load{open_sessions(*endpoint, address), std::mt19937(seed)};
    for (std::size_t count = load.random() % 300; count > 0; --count) {
      run_action(load, /*may_block=*/false);
      if (load.random() % 4 == 0) endpoint->run_once(50us);
    }
    endpoint.reset();
    for (int count = 0; count < 50; ++count) run_action(load, /*may_block=*/true);
  }

  /// The callback submits the call again, `repetition_count` times in all.
  CallId submit_call(const Session& session, MethodId method, std::size_t request_bytes, CallOptions options,
                     int repetition_count) {
    options.on_resolution = [this](const CallResult&) { --missing_callback_count_; };
    ++missing_callback_count_;
    return session.call(method, ByteView(request_).first(request_bytes), options,
                        [=, this](const CallResult& result) {
                          if (result.execution != Execution::kUnknown) --missing_callback_count_;
                          if (repetition_count > 0)
                            submit_call(session, method, request_bytes, options, repetition_count - 1);
                        });
  }

  Task<> await_calls(Session session, MethodId method) {
    ++missing_callback_count_;
    [[maybe_unused]] const bool has_slept = co_await sleep_for(session, 100us);
    const CallOptions options{.timeout = 5ms};
    [[maybe_unused]] const CallResult result = co_await session.call(method, ByteView{}, options);
    --missing_callback_count_;
  }

  Task<> open_writer(Session session, std::shared_ptr<Collector<StreamWriter>> writers) {
    ++missing_callback_count_;
    const StreamOptions options{.max_batch_bytes = 1000};
    writers->add_value(co_await open_stream(session, kStreamMethod, options));
    --missing_callback_count_;
  }

  Task<> close_writer(StreamWriter writer) {
    ++missing_callback_count_;
    EXPECT_TRUE((co_await writer.close()).is_ended);
    --missing_callback_count_;
  }

  void run_action(Load& load, bool may_block) {
    std::mt19937& random = load.random;
    Session session = load.sessions[random() % load.sessions.size()];
    const MethodId method = kInlineEcho + random() % (kStreamMethod - kInlineEcho);
    const std::size_t request_bytes = random() % 8 == 0 ? request_.size() : 8;
    const CallOptions options{.timeout = random() % 2 == 0 ? Duration(1ms) : kTestTimeout,
                              .record_timing = random() % 4 == 0};
    for (StreamWriter& writer : load.new_writers->take_current_values())
      load.writers.push_back(std::move(writer));
    switch (random() % 12) {
      case 0:
        if (load.calls.empty()) break;
        load.calls.front().first.cancel(load.calls.front().second);
        load.calls.pop_front();
        break;
      case 1:
        ++missing_callback_count_;
        session.notify_on_capacity(request_bytes, [this] { --missing_callback_count_; });
        break;
      case 2:
        spawn_task(await_calls(session, method));
        break;
      case 3:
        if (load.writers.size() < 3) {
          spawn_task(open_writer(session, load.new_writers));
        } else {
          if (random() % 2 == 0) spawn_task(close_writer(std::move(load.writers.front())));
          load.writers.pop_front();
        }
        break;
      case 4:
      case 5:
        for (const StreamWriter& writer : load.writers)
          [[maybe_unused]] const auto position = writer.try_write(ByteView(request_).first(request_bytes));
        break;
      case 6:
        if (may_block) {
          const CallResult result =
              session.call_blocking(method, ByteView{}, {.timeout = 200us, .track_resolution = true});
          [[maybe_unused]] const CallResult resolution = result.get_resolution().wait_for_result(100us);
        }
        break;
      case 7:  // The only handle of this session ends with the action.
        session = make_retrying_session(session);
        submit_call(session, method, request_bytes, options, 0);
        break;
      default:
        for (std::size_t count = random() % 8 == 0 ? 40 : 1; count > 0; --count)
          load.calls.emplace_back(
              session, submit_call(session, method, request_bytes, options, static_cast<int>(random() % 3)));
        while (load.calls.size() > 8) load.calls.pop_front();
    }
    ++action_count_;
  }

  std::mt19937 random_;
  const ClusterKey key_ = ClusterKey::generate();
  const std::vector<std::byte> request_ = std::vector<std::byte>(5000);
  /// The callbacks, resolutions and ends of coroutines that are still due.
  std::atomic<std::int64_t> missing_callback_count_ = 0;
  std::atomic<std::uint64_t> action_count_ = 0;
  std::optional<Server> server_;
  std::optional<Client> client_;
};

TEST(ShutdownStressTest, EveryCallbackRunsOnce) {
  const char* const seed_text = std::getenv("CRPC_TEST_SEED");  // NOLINT(concurrency-mt-unsafe)
  const auto first_seed = static_cast<std::uint32_t>(seed_text != nullptr ? std::stoul(seed_text) : 1);
  for (std::uint32_t seed = first_seed; seed < first_seed + 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ShutdownStressRun(seed).run_and_check();
  }
}

}  // namespace
}  // namespace crpc::test
