#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <future>
#include <random>
#include <set>
#include <thread>

#include "crpc/crpc_c.h"
#include "replicated_counter.h"
#include "test_service.h"

namespace test_service {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kKey = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f";
constexpr crpc::Duration kLongTimeout = 60s;

template <class Handle>
using Owned = std::unique_ptr<Handle, void (*)(Handle*)>;

/// Destroys `error` and returns its message, or "" for no error.
std::string take_message(crpc_error* error) {
  const Owned<crpc_error> owner(error, crpc_error_destroy);
  return error != nullptr ? crpc_error_get_message(error) : "";
}

/// Calls `create` with `arguments` and an output parameter. Throws if it returns an error.
template <class Handle>
Owned<Handle> create_owned(void (*destroy)(Handle*), auto create, auto... arguments) {
  Handle* handle = nullptr;
  if (crpc_error* error = create(arguments..., &handle)) throw std::runtime_error(take_message(error));
  return {handle, destroy};
}

std::string get_response(const crpc_result* result) {
  std::size_t size = 0;
  const void* response = crpc_result_get_response(result, &size);
  return {static_cast<const char*>(response), size};
}

/// Returns "status/execution/response".
std::string format_result(const crpc_result* result) {
  return std::string(crpc_status_get_name(crpc_result_get_status(result))) + "/" +
         crpc_execution_get_name(crpc_result_get_execution(result)) + "/" + get_response(result);
}

/// The `user_data` of a callback that records its results.
class ResultLog {
 public:
  static void record_result(const crpc_result* result, void* user_data) {
    auto& log = *static_cast<ResultLog*>(user_data);
    const std::lock_guard lock(log.mutex_);
    log.results_.push_back(create_owned(crpc_result_destroy, crpc_result_copy, result));
    log.condition_.notify_all();
  }

  /// Returns every result, once there are at least `result_count`.
  std::vector<std::string> wait_for_results(std::size_t result_count) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, kLongTimeout, [&] { return results_.size() >= result_count; });
    std::vector<std::string> texts;
    texts.reserve(results_.size());
    for (const auto& result : results_) texts.push_back(format_result(result.get()));
    return texts;
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<Owned<crpc_result>> results_;
};

class CApiTest : public testing::Test {
 public:
  CApiTest() {
    register_methods(server);
    server.start();
    crpc_call_options_set_timeout_ns(options.get(), kLongTimeout.count());
  }

  static Owned<crpc_session_options> create_unnamed_options() {
    auto session_options = create_owned(crpc_session_options_destroy, crpc_session_options_create);
    crpc_session_options_set_unnamed(session_options.get());
    return session_options;
  }

  Owned<crpc_session> open_session(
      const crpc_session_options* session_options = create_unnamed_options().get()) {
    return create_owned(crpc_session_destroy, crpc_client_open_session, client.get(),
                        server.get_local_address().to_string().c_str(), session_options);
  }

  Owned<crpc_result> call_blocking(crpc::MethodId method, std::string_view request = {}) {
    return create_owned(crpc_result_destroy, crpc_session_call_blocking, session.get(), method,
                        request.data(), request.size(), options.get());
  }

  /// Records the result and the resolution in `log`.
  crpc_call_id submit_call(crpc::MethodId method, std::string_view request) {
    crpc_call_id id = 0;
    EXPECT_EQ(
        take_message(crpc_session_call(session.get(), method, request.data(), request.size(), options.get(),
                                       ResultLog::record_result, ResultLog::record_result, &log, &id)),
        "");
    return id;
  }

  void wait_for_held_calls(std::string_view expected_counts) {
    const auto deadline = std::chrono::steady_clock::now() + kLongTimeout;
    while (get_response(call_blocking(kCountHeld).get()) != expected_counts) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(1ms);
    }
  }

  ResultLog log;
  crpc::Server server{{.listen = "127.0.0.1:0",
                       .credentials = crpc::ClusterKey::parse_hex(kKey),
                       .service_name = crpc::ServiceName::make_unnamed()}};
  Owned<crpc_credentials> credentials =
      create_owned(crpc_credentials_destroy, crpc_credentials_parse_hex, kKey);
  Owned<crpc_client> client =
      create_owned(crpc_client_destroy, crpc_client_create, credentials.get(), nullptr);
  Owned<crpc_session> session = open_session();
  Owned<crpc_call_options> options = create_owned(crpc_call_options_destroy, crpc_call_options_create);
};

TEST_F(CApiTest, BlockingAndCallbackCallsReturnTheResponse) {
  std::size_t call_count = 0;
  for (const std::string& request : {std::string(), std::string("a\0b", 3), std::string(300'000, 'x')}) {
    EXPECT_EQ(format_result(call_blocking(kEcho, request).get()), "ok/executed/" + request);
    EXPECT_NE(submit_call(kEcho, request), 0);
    EXPECT_EQ(log.wait_for_results(++call_count).back(), "ok/executed/" + request);
  }
}

TEST_F(CApiTest, InterceptorAddsMetadataAndObservesEachCallOnce) {
  const crpc_interceptor trace_call = [](crpc_client_call* call, void* observer_log) {
    const std::string trace(crpc_client_call_get_method(call) == kEcho ? 2000 : 1, '7');
    crpc_client_call_enable_timing(call);
    if (crpc_error* error = crpc_client_call_set_metadata(call, "trace", trace.data(), trace.size()))
      return error;
    return crpc_client_call_add_completion_observer(call, ResultLog::record_result, observer_log);
  };
  const auto client_options = create_owned(crpc_client_options_destroy, crpc_client_options_create);
  crpc_client_options_set_failure_timeout_ns(client_options.get(), kLongTimeout.count());
  ASSERT_EQ(take_message(crpc_client_options_set_interceptor(client_options.get(), trace_call, &log)), "");
  client = create_owned(crpc_client_destroy, crpc_client_create, credentials.get(), client_options.get());
  session = create_owned(crpc_session_destroy, crpc_make_retrying_session, open_session().get(), nullptr);

  const Owned<crpc_result> result = call_blocking(kListMetadata);
  EXPECT_EQ(get_response(result.get()), "trace=7;");
  EXPECT_GT(crpc_result_get_stage_ns(result.get(), CRPC_STAGE_QUEUED), 0);
  EXPECT_EQ(get_response(call_blocking(kRefuseTwice).get()), "3");
  EXPECT_THAT([&] { call_blocking(kEcho); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("metadata")));
  EXPECT_THAT(log.wait_for_results(2), ElementsAre("ok/executed/trace=7;", "ok/executed/3"));
}

TEST_F(CApiTest, SessionFollowsItsNameAndChecksTheService) {
  crpc::Server standby(
      {.listen = "127.0.0.1:0", .credentials = crpc::ClusterKey::parse_hex(kKey), .service_name = "b"});
  register_methods(standby);
  standby.start();
  const std::array texts{server.get_local_address().to_string(), standby.get_local_address().to_string()};
  const std::array addresses{texts[0].c_str(), texts[1].c_str()};
  const auto name =
      create_owned(crpc_mutable_server_name_destroy, crpc_mutable_server_name_create, addresses.data(), 1);
  const auto session_options = create_owned(crpc_session_options_destroy, crpc_session_options_create);
  EXPECT_EQ(take_message(crpc_session_options_set_service_name(session_options.get(), "b")), "");
  session = create_owned(crpc_session_destroy, crpc_client_open_session_to_name, client.get(), name.get(),
                         session_options.get());
  EXPECT_EQ(crpc_result_get_status(call_blocking(kEcho).get()), CRPC_STATUS_WRONG_SERVICE);

  EXPECT_THAT(take_message(crpc_mutable_server_name_set_addresses(name.get(), addresses.data(), 0)),
              HasSubstr("at least one address"));
  EXPECT_EQ(take_message(crpc_mutable_server_name_set_addresses(name.get(), &addresses[1], 1)), "");
  EXPECT_STREQ(crpc_result_get_redirect_address(call_blocking(kRedirect, texts[1]).get()), "");
  const auto result = call_blocking(kRedirect, texts[0]);
  EXPECT_EQ(format_result(result.get()), "redirected/not_executed/");
  EXPECT_EQ(crpc_result_get_redirect_address(result.get()), texts[0]);
}

TEST_F(CApiTest, FailedCallsAreResultsWithAMessage) {
  for (const auto& [method, expected] : {std::pair{kFail, "handler_error/executed/"},
                                         {kRefuse, "unavailable/not_executed/"},
                                         {kThrow, "handler_aborted/unknown/"},
                                         {kReportUnknown, "outcome_unknown/unknown/"}}) {
    const auto result = call_blocking(method, "the cause");
    EXPECT_EQ(format_result(result.get()), expected);
    EXPECT_THAT(crpc_result_get_error_message(result.get()), HasSubstr("the cause"));
    EXPECT_EQ(crpc_result_get_error_code(result.get()), method == kFail || method == kRefuse ? 9 : 0);
  }
  EXPECT_STREQ(crpc_result_get_error_message(call_blocking(kEcho).get()), "");
}

TEST_F(CApiTest, MetadataReachesTheHandler) {
  const auto set_metadata = [&](const char* key, const std::string& value) {
    return take_message(crpc_call_options_set_metadata(options.get(), key, value.data(), value.size()));
  };
  const std::string long_value(100, 'x');
  EXPECT_EQ(set_metadata("a", "replaced"), "");
  EXPECT_EQ(set_metadata("a", long_value), "");
  EXPECT_EQ(set_metadata("b", ""), "");
  EXPECT_THAT(set_metadata("c", std::string(1000, 'x')), HasSubstr("the limit is 1024"));
  const std::string expected = "ok/executed/a=" + long_value + ";b=;";
  EXPECT_EQ(format_result(call_blocking(kListMetadata).get()), expected);
  submit_call(kListMetadata, "");
  options.reset();
  EXPECT_THAT(log.wait_for_results(1), ElementsAre(expected));
}

TEST_F(CApiTest, TimeoutAndDeadlineReachTheServer) {
  const auto get_remaining_ms = [&] {
    return std::stoi(get_response(call_blocking(kGetRemainingTime).get()));
  };
  EXPECT_NEAR(get_remaining_ms(), 60'000, 10'000);

  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  crpc_call_options_set_deadline_ns(options.get(), (now.tv_sec + 30) * 1'000'000'000);
  EXPECT_NEAR(get_remaining_ms(), 30'000, 10'000);

  crpc_call_options_set_deadline_ns(options.get(), INT64_MIN);
  EXPECT_EQ(format_result(call_blocking(kEcho).get()), "timeout/not_executed/");
  crpc_call_options_set_deadline_ns(options.get(), INT64_MAX);
  crpc_call_options_set_timeout_ns(options.get(), INT64_MAX);
  EXPECT_EQ(format_result(call_blocking(kEcho).get()), "ok/executed/");
}

TEST_F(CApiTest, InfiniteDeadlineReplacesTheDefaultTimeout) {
  options = create_owned(crpc_call_options_destroy, crpc_call_options_create);
  crpc_call_options_set_deadline_ns(options.get(), INT64_MAX);
  EXPECT_GT(std::stoll(get_response(call_blocking(kGetRemainingTime).get())), 3'600'000);
}

TEST_F(CApiTest, CancelledCallIsResolvedAfterItsResult) {
  const crpc_call_id id = submit_call(kHold, "debit");
  wait_for_held_calls("1 0");
  EXPECT_EQ(take_message(crpc_session_cancel(session.get(), id)), "");
  wait_for_held_calls("1 1");
  call_blocking(kRelease);
  EXPECT_THAT(log.wait_for_results(2), ElementsAre("cancelled/unknown/", "ok/executed/debit"));
}

TEST_F(CApiTest, BlockingCallIsResolvedThroughItsResult) {
  call_blocking(kEcho);
  // Without options, the timeout is 1 s.
  const auto result = create_owned(crpc_result_destroy, crpc_session_call_blocking, session.get(), kHold,
                                   "debit", 5, nullptr);
  const auto resolve_outcome = [&](crpc::Duration timeout) {
    return format_result(
        create_owned(crpc_result_destroy, crpc_result_wait_for_resolution, result.get(), timeout.count())
            .get());
  };
  EXPECT_EQ(format_result(result.get()), "timeout/unknown/");
  EXPECT_EQ(resolve_outcome(1ms), "timeout/unknown/");
  call_blocking(kRelease);
  EXPECT_EQ(resolve_outcome(kLongTimeout), "ok/executed/debit");
}

TEST_F(CApiTest, RetryingSessionRepeatsRefusedCallsWithinItsLimits) {
  const auto retry_options = create_owned(crpc_retry_options_destroy, crpc_retry_options_create);
  const auto call_with_retries = [&](const crpc_retry_options* limits) {
    session = create_owned(crpc_session_destroy, crpc_make_retrying_session, open_session().get(), limits);
    return format_result(call_blocking(kRefuseTwice).get());
  };
  EXPECT_EQ(call_with_retries(nullptr), "ok/executed/3");
  crpc_retry_options_set_budget(retry_options.get(), 0, 0);
  EXPECT_EQ(call_with_retries(retry_options.get()), "unavailable/not_executed/");
  crpc_retry_options_set_budget(retry_options.get(), 0, 10);
  crpc_retry_options_set_max_attempts(retry_options.get(), 1);
  EXPECT_EQ(call_with_retries(retry_options.get()), "unavailable/not_executed/");

  const auto call_with_limits = [&] { call_with_retries(retry_options.get()); };
  crpc_retry_options_set_resolution_timeout_ns(retry_options.get(), -1);
  EXPECT_THAT(call_with_limits, testing::ThrowsMessage<std::runtime_error>(HasSubstr("resolution_timeout")));
  crpc_retry_options_set_backoff_ns(retry_options.get(), 2, 1);
  EXPECT_THAT(call_with_limits, testing::ThrowsMessage<std::runtime_error>(HasSubstr("max_backoff")));
}

TEST_F(CApiTest, DestroyingTheClientCompletesCallsAndLeavesSessionsValid) {
  submit_call(kHold, "debit");
  wait_for_held_calls("1 0");
  client.reset();
  EXPECT_THAT(log.wait_for_results(0), ElementsAre("closed/unknown/", "closed/unknown/"));
  EXPECT_EQ(format_result(call_blocking(kEcho).get()), "closed/not_executed/");
}

TEST_F(CApiTest, CallsOutliveTheSessionHandleButNotClose) {
  submit_call(kHold, "debit");
  session = open_session();
  wait_for_held_calls("1 0");
  call_blocking(kRelease);
  EXPECT_THAT(log.wait_for_results(1), ElementsAre("ok/executed/debit"));
  EXPECT_EQ(take_message(crpc_session_close(session.get())), "");
  EXPECT_EQ(format_result(call_blocking(kEcho).get()), "closed/not_executed/");
}

TEST_F(CApiTest, BlockingInsideACallbackIsReported) {
  std::packaged_task<void()> task([&] {
    EXPECT_EQ(format_result(call_blocking(kEcho).get()), "would_deadlock/not_executed/");
    EXPECT_THAT(take_message(crpc_client_set_credentials(client.get(), credentials.get())),
                HasSubstr("blocks"));
  });
  const auto run_task = [](const crpc_result* result, void* user_data) {
    crpc_result* resolution = nullptr;
    EXPECT_THAT(take_message(crpc_result_wait_for_resolution(result, 0, &resolution)),
                HasSubstr("on_resolution"));
    (*static_cast<decltype(task)*>(user_data))();
  };
  std::future<void> future = task.get_future();
  ASSERT_EQ(take_message(crpc_session_call(session.get(), kEcho, nullptr, 0, nullptr, run_task, nullptr,
                                           &task, nullptr)),
            "");
  future.wait();
  client.reset();
  future.get();
}

TEST_F(CApiTest, CallIdIsNotWrittenAfterTheCallbackStarts) {
  struct Job {
    crpc_call_id id = 0;
    std::promise<crpc_call_id> id_in_callback;
  };
  const auto clear_id = [](const crpc_result* /*result*/, void* user_data) {
    auto& job = *static_cast<Job*>(user_data);
    job.id_in_callback.set_value(std::exchange(job.id, 0));  // An application would free the job.
  };
  std::deque<Job> jobs(200);
  std::set<crpc_call_id> ids;
  for (Job& job : jobs) {
    if (ids.size() == jobs.size() / 2) {
      ASSERT_EQ(take_message(crpc_session_close(session.get())), "");
    }
    std::future<crpc_call_id> id = job.id_in_callback.get_future();
    ASSERT_EQ(take_message(crpc_session_call(session.get(), kEcho, nullptr, 0, options.get(), clear_id,
                                             nullptr, &job, &job.id)),
              "");
    ASSERT_TRUE(ids.insert(id.get()).second);
    ASSERT_EQ(job.id, 0);
  }
  EXPECT_FALSE(ids.contains(0));
  client.reset();
}

TEST_F(CApiTest, CallbackMayDestroyItsSessionAndClient) {
  const auto destroy_handles = [](const crpc_result* result, void* user_data) {
    auto& test = *static_cast<CApiTest*>(user_data);
    test.session.reset();
    test.options.reset();
    test.client.reset();
    ResultLog::record_result(result, &test.log);
  };
  session = create_owned(crpc_session_destroy, crpc_make_retrying_session, session.get(), nullptr);
  ASSERT_EQ(take_message(crpc_session_close(session.get())), "");
  EXPECT_EQ(take_message(crpc_session_call(session.get(), kEcho, nullptr, 0, options.get(), destroy_handles,
                                           nullptr, this, nullptr)),
            "");
  EXPECT_THAT(log.wait_for_results(1), ElementsAre("closed/not_executed/"));
}

TEST_F(CApiTest, NoFunctionIsACancellationPoint) {
  call_blocking(kEcho);
  std::string outcome;
  std::thread([&] {
    pthread_cancel(pthread_self());
    {
      const auto result = create_owned(crpc_result_destroy, crpc_session_call_blocking, session.get(), kHold,
                                       "debit", 5, nullptr);
      outcome = format_result(
          create_owned(crpc_result_destroy, crpc_result_wait_for_resolution, result.get(), 1'000'000).get());
    }
    session.reset();
    client.reset();
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  }).join();
  EXPECT_EQ(outcome, "timeout/unknown/");
  EXPECT_EQ(client, nullptr);
}

TEST_F(CApiTest, DeadlineOfTheRealTimeClockIsAnError) {
  crpc_call_options_set_deadline_ns(options.get(), std::time(nullptr) * 1'000'000'000);
  EXPECT_THAT([&] { call_blocking(kEcho); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("CLOCK_MONOTONIC")));
}

TEST_F(CApiTest, SetCredentialsReplacesTheKey) {
  const auto wrong_credentials =
      create_owned(crpc_credentials_destroy, crpc_credentials_parse_hex, std::string(64, 'f').c_str());
  client = create_owned(crpc_client_destroy, crpc_client_create, wrong_credentials.get(), nullptr);
  EXPECT_EQ(take_message(crpc_client_set_credentials(client.get(), credentials.get())), "");
  session = open_session();
  EXPECT_EQ(format_result(call_blocking(kEcho).get()), "ok/executed/");
}

TEST_F(CApiTest, OptionsReachTheLibrary) {
  const auto client_options = create_owned(crpc_client_options_destroy, crpc_client_options_create);
  const auto create_client = [&] {
    client = create_owned(crpc_client_destroy, crpc_client_create, credentials.get(), client_options.get());
  };
  crpc_client_options_set_max_message_bytes(client_options.get(), 2000);
  create_client();
  session = open_session();
  EXPECT_EQ(format_result(call_blocking(kEcho, std::string(2001, 'x')).get()),
            "request_too_large/not_executed/");

  EXPECT_EQ(take_message(crpc_client_options_set_faults(client_options.get(), "loss=1")), "");
  create_client();
  session = open_session();
  crpc_call_options_set_timeout_ns(options.get(), 50'000'000);
  EXPECT_EQ(format_result(call_blocking(kEcho).get()), "timeout/not_executed/");

  crpc_client_options_set_dscp(client_options.get(), 64);
  EXPECT_THAT(create_client, testing::ThrowsMessage<std::runtime_error>(HasSubstr("dscp is 64")));
  crpc_client_options_set_dscp(client_options.get(), 46);
  crpc_client_options_set_thread_count(client_options.get(), 0);
  EXPECT_THAT(create_client, testing::ThrowsMessage<std::runtime_error>(HasSubstr("thread_count is 0")));
  for (const auto& [set_option, name] : {std::pair{&crpc_session_options_set_slot_count, "slot_count"},
                                         {&crpc_session_options_set_credit_count, "credit_count"},
                                         {&crpc_session_options_set_max_queued_calls, "max_queued_calls"}}) {
    const auto session_options = create_unnamed_options();
    set_option(session_options.get(), UINT32_MAX);
    EXPECT_THAT([&] { open_session(session_options.get()); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr(std::string(name) + " is 4294967295")));
  }
}

TEST_F(CApiTest, CallByNameRunsOnlyItsOwnMethod) {
  server.run_on_endpoints([](crpc::Endpoint& endpoint, std::size_t /*thread_index*/) {
    endpoint.register_method(crpc::derive_method_id("bank.Shard/HoldPayout"),
                             [](crpc::ServerCall call) { call.respond(call.request()); });
  });
  const auto call_by_name = [this](const char* method_name) {
    return create_owned(crpc_result_destroy, crpc_session_call_blocking_by_name, session.get(), method_name,
                        "a", 1, options.get());
  };
  EXPECT_EQ(get_response(call_by_name("bank.Shard/HoldPayout").get()), "a");
  // A 16-bit hash of this name is that of HoldPayout.
  EXPECT_EQ(crpc_result_get_status(call_by_name("bank.Shard/ListInvoice").get()), CRPC_STATUS_UNKNOWN_METHOD);
  for (const char* method_name : std::array<const char*, 2>{"", nullptr}) {
    EXPECT_THAT([&] { call_by_name(method_name); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("`method_name`")));
  }

  for (const auto& [method_name, expected_status] :
       {std::pair{"bank.Shard/HoldPayout", CRPC_STATUS_OK},
        {"bank.Shard/ListInvoice", CRPC_STATUS_UNKNOWN_METHOD}}) {
    auto* const promise = new std::promise<crpc_status>;
    std::future<crpc_status> status = promise->get_future();
    const auto store_status = [](const crpc_result* result, void* user_data) {
      const std::unique_ptr<std::promise<crpc_status>> target(
          static_cast<std::promise<crpc_status>*>(user_data));
      target->set_value(crpc_result_get_status(result));
    };
    ASSERT_EQ(take_message(crpc_session_call_by_name(session.get(), method_name, "a", 1, options.get(),
                                                     store_status, nullptr, promise, nullptr)),
              "");
    EXPECT_EQ(status.get(), expected_status);
  }
}

TEST_F(CApiTest, CallTakesTheWholeIdOfANamedMethod) {
  EXPECT_EQ(format_result(call_blocking(kDerivedEcho, "a").get()), "ok/executed/a");
  submit_call(kDerivedEcho, "b");
  EXPECT_THAT(log.wait_for_results(1), ElementsAre("ok/executed/b"));
}

/// Polls `queue` until it has completions, and returns their number.
std::size_t wait_for_completions(crpc_completion_queue* queue) {
  for (const crpc_completion* completions = nullptr;; std::this_thread::yield()) {
    if (const std::size_t count = crpc_completion_queue_take(queue, &completions)) return count;
  }
}

TEST_F(CApiTest, CompletionIsNotTakenBeforeTheLastWriteToItsQueue) {
  const auto queue = create_owned(crpc_completion_queue_destroy, crpc_completion_queue_create);
  // A blocking eventfd at its maximum holds the client's thread inside the write.
  const int descriptor = crpc_completion_queue_get_descriptor(queue.get());
  ASSERT_EQ(fcntl(descriptor, F_SETFL, 0), 0);
  ASSERT_EQ(eventfd_write(descriptor, UINT64_MAX - 1), 0);
  ASSERT_EQ(take_message(
                crpc_session_submit(session.get(), kEcho, nullptr, 0, 0, options.get(), false, queue.get(), 0)
                    .error),
            "");
  std::future<std::size_t> count = std::async(std::launch::async, wait_for_completions, queue.get());
  EXPECT_EQ(count.wait_for(200ms), std::future_status::timeout);
  eventfd_t value = 0;
  ASSERT_EQ(eventfd_read(descriptor, &value), 0);
  EXPECT_EQ(count.get(), 1U);
}

TEST_F(CApiTest, InheritedCompletionQueueIsEmptyAndTakesNoCall) {
  const auto queue = create_owned(crpc_completion_queue_destroy, crpc_completion_queue_create);
  const auto submit_to_queue = [&] {
    return take_message(
        crpc_session_submit(session.get(), kEcho, nullptr, 0, 0, options.get(), false, queue.get(), 0).error);
  };
  ASSERT_EQ(take_message(crpc_session_close(session.get())), "");
  ASSERT_EQ(submit_to_queue(), "");
  // A sanitizer's allocator may not survive the fork of a process with several threads.
  client.reset();
  server.stop();
  const pid_t child_id = fork();
  if (child_id == 0) {
    const crpc_completion* completions = nullptr;
    const bool is_correct = crpc_completion_queue_take(queue.get(), &completions) == 0 &&
                            crpc_completion_queue_get_descriptor(queue.get()) == -1 &&
                            submit_to_queue().find("inherited through fork") != std::string::npos;
    crpc_completion_queue_destroy(queue.get());
    _exit(is_correct ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(wait_for_completions(queue.get()), 1U);
}

// Each thread destroys its own session and queue as soon as it may, while the main thread ends the rest.
TEST_F(CApiTest, ShutdownUnderLoadCompletesEveryCall) {
  for (std::uint32_t seed = 1; seed <= 40; ++seed) {
    client = create_owned(crpc_client_destroy, crpc_client_create, credentials.get(), nullptr);
    const auto session_options = create_unnamed_options();
    crpc_session_options_set_max_queued_calls(session_options.get(), 16);
    session = open_session(session_options.get());
    std::atomic<std::uint32_t> burst_count = 0;
    std::atomic<std::int64_t> missing_callback_count = 0;
    const auto count_callback = [](const crpc_result* /*result*/, void* user_data) {
      --*static_cast<std::atomic<std::int64_t>*>(user_data);
    };
    const auto submit_bursts = [&](const std::stop_token& stop_token, std::uint32_t thread_seed) {
      for (std::mt19937 random(thread_seed); !stop_token.stop_requested(); ++burst_count) {
        auto retrying_session =
            create_owned(crpc_session_destroy, crpc_make_retrying_session, session.get(), nullptr);
        const auto queue = create_owned(crpc_completion_queue_destroy, crpc_completion_queue_create);
        std::size_t call_count = 1 + random() % 64;
        for (std::size_t index = 0; index < call_count; ++index) {
          crpc_session* const target = random() % 2 == 0 ? session.get() : retrying_session.get();
          const crpc::MethodId method = std::array{kRefuse, kEcho, kEcho, kEcho}[random() % 4];
          const crpc_submission submission =
              crpc_session_submit(target, method, "a", 1, 5'000'000, nullptr, false, queue.get(), index);
          ASSERT_EQ(take_message(submission.error), "");
          ++missing_callback_count;
          ASSERT_EQ(take_message(crpc_session_call(target, method, "a", 1, options.get(), count_callback,
                                                   nullptr, &missing_callback_count, nullptr)),
                    "");
          if (random() % 4 == 0) {
            ASSERT_EQ(take_message(crpc_session_cancel(target, submission.call_id)), "");
          }
        }
        retrying_session.reset();
        while (call_count > 0) call_count -= wait_for_completions(queue.get());
      }
    };
    {
      const std::jthread first_thread(submit_bursts, 2 * seed);
      const std::jthread second_thread(submit_bursts, 2 * seed + 1);
      while (burst_count < seed % 5) std::this_thread::yield();
      if (seed % 3 == 0) {
        EXPECT_EQ(take_message(crpc_session_close(session.get())), "");
      }
      client.reset();
    }
    ASSERT_EQ(missing_callback_count, 0) << "seed " << seed;
  }
}

TEST_F(CApiTest, SessionNeedsAServiceNameOrTheOptOut) {
  const auto throws_error = testing::ThrowsMessage<std::runtime_error>(testing::AllOf(
      HasSubstr("crpc_session_options_set_service_name"), HasSubstr("crpc_session_options_set_unnamed")));
  const auto session_options = create_owned(crpc_session_options_destroy, crpc_session_options_create);
  EXPECT_THAT([&] { open_session(nullptr); }, throws_error);
  EXPECT_THAT([&] { open_session(session_options.get()); }, throws_error);
  EXPECT_EQ(take_message(crpc_session_options_set_service_name(session_options.get(), "")), "");
  EXPECT_THAT([&] { open_session(session_options.get()); }, throws_error);
}

TEST_F(CApiTest, ErrorsNameTheirCauseAndClearTheOutput) {
  crpc_credentials* new_credentials = credentials.get();
  EXPECT_THAT(take_message(crpc_credentials_load_file("missing.key", &new_credentials)),
              HasSubstr("missing.key"));
  EXPECT_EQ(new_credentials, nullptr);
  EXPECT_THAT(take_message(crpc_credentials_parse_hex("abc", &new_credentials)), HasSubstr("64"));
  EXPECT_THAT(take_message(crpc_credentials_load_file(nullptr, &new_credentials)), HasSubstr("`path`"));
  EXPECT_THAT(take_message(crpc_credentials_make_insecure(nullptr)), HasSubstr("`credentials`"));

  crpc_session* new_session = session.get();
  EXPECT_THAT(take_message(crpc_client_open_session(client.get(), "127.0.0.1", create_unnamed_options().get(),
                                                    &new_session)),
              HasSubstr("127.0.0.1"));
  EXPECT_EQ(new_session, nullptr);
  EXPECT_THAT(take_message(crpc_call_options_set_priority(options.get(), 3)), HasSubstr("priority is 3"));

  crpc_result* result = nullptr;
  EXPECT_THAT(take_message(crpc_session_call_blocking(session.get(), kHold, nullptr, 1, nullptr, &result)),
              HasSubstr("`request`"));
  EXPECT_THAT(take_message(crpc_session_call_blocking(session.get(), kHold, "", 0, nullptr, nullptr)),
              HasSubstr("`result`"));
  crpc_call_id id = 1;
  EXPECT_THAT(
      take_message(crpc_session_call(session.get(), kHold, "", 0, nullptr, nullptr, nullptr, nullptr, &id)),
      HasSubstr("`on_result`"));
  EXPECT_EQ(id, 0);
  EXPECT_EQ(get_response(call_blocking(kCountHeld).get()), "0 0");
}

TEST_F(CApiTest, ShardedSessionGivesEachCallOneEffectAcrossTakeover) {
  // No concurrent test has this loopback IP, so the ports are free.
  std::random_device entropy;
  const std::string ip =
      fmt::format("127.{}.{}.{}", 1 + entropy() % 254, entropy() % 256, 1 + entropy() % 254);
  const std::filesystem::path store_directory = testing::TempDir() + "crpc-c-store-" + ip;
  const std::string store = "file:" + store_directory.string();
  crpc::replication::ShardAddresses addresses;
  for (std::size_t index = 0; index < addresses.size(); ++index)
    addresses[index] = crpc::Address::resolve(fmt::format("{}:{}", ip, 27401 + index));
  crpc::replication::create_cluster(*crpc::replication::open_store(store), kCounterService, {addresses});
  std::deque<ReplicatedCounter> counters;
  for (const crpc::Address& address : addresses)
    counters.emplace_back(address.to_string(), crpc::ClusterKey::parse_hex(kKey), store);

  const auto sharded_session =
      create_owned(crpc_sharded_session_destroy, crpc_client_open_sharded_session, client.get(),
                   addresses[1].to_string().c_str(), kCounterService, nullptr);
  ASSERT_EQ(crpc_sharded_session_get_shard_count(sharded_session.get()), 1U);
  constexpr std::size_t kCallCount = 2000;
  std::vector<std::string> expected_results;
  while (expected_results.size() < kCallCount) {
    expected_results.push_back(fmt::format("ok/executed/0 {}", expected_results.size() + 1));
    ASSERT_EQ(take_message(crpc_session_call(crpc_sharded_session_get_shard(sharded_session.get(), 0),
                                             kIncrement, "", 0, options.get(), ResultLog::record_result,
                                             nullptr, &log, nullptr)),
              "");
    if (expected_results.size() != kCallCount / 2) continue;
    log.wait_for_results(1);
    const auto is_serving = [](ReplicatedCounter& counter) {
      return counter.get_replica().get_status().is_healthy;
    };
    auto primary = counters.end();
    while ((primary = std::ranges::find_if(counters, is_serving)) == counters.end())
      std::this_thread::yield();
    primary->get_replica().stop();
  }
  std::vector<std::string> results = log.wait_for_results(kCallCount);
  std::ranges::sort(results);
  std::ranges::sort(expected_results);
  EXPECT_EQ(results, expected_results);
  counters.clear();
  std::filesystem::remove_all(store_directory);
}

TEST_F(CApiTest, ShardedSessionSelectsTheSameShardsAsCpp) {
  const auto session_options = create_owned(crpc_session_options_destroy, crpc_session_options_create);
  crpc_session_options_set_shard_count(session_options.get(), 400);
  const auto owner =
      create_owned(crpc_sharded_session_destroy, crpc_client_open_sharded_session, client.get(),
                   server.get_local_address().to_string().c_str(), "counter", session_options.get());
  EXPECT_EQ(crpc_sharded_session_get_shard_for_integer_key(owner.get(), 12345),
            crpc_sharded_session_get_shard(owner.get(), 273));
  EXPECT_EQ(crpc_sharded_session_get_shard_for_key(owner.get(), "alice", 5),
            crpc_sharded_session_get_shard(owner.get(), 172));
  EXPECT_EQ(crpc_sharded_session_get_shard(owner.get(), 400), nullptr);
}

TEST_F(CApiTest, ShardedSessionReportsSeedThatIsNoReplica) {
  crpc_sharded_session* sharded_session = nullptr;
  EXPECT_THAT(take_message(crpc_client_open_sharded_session(client.get(),
                                                            server.get_local_address().to_string().c_str(),
                                                            "counter", nullptr, &sharded_session)),
              HasSubstr("no seed has stated the shards of service counter"));
  EXPECT_EQ(sharded_session, nullptr);
}

TEST_F(CApiTest, ShardedOpeningCompletesOnceAfterItsFailureOrDestruction) {
  const auto queue = create_owned(crpc_completion_queue_destroy, crpc_completion_queue_create);
  const auto start_opening = [&](const std::string& seeds, std::uint64_t tag) {
    return create_owned(crpc_sharded_opening_destroy, crpc_client_start_sharded_opening, client.get(),
                        seeds.c_str(), "counter", nullptr, queue.get(), tag);
  };
  const auto wait_for_completion = [&] {
    const crpc_completion* completions = nullptr;
    std::size_t count = 0;
    while ((count = crpc_completion_queue_take(queue.get(), &completions)) == 0) std::this_thread::yield();
    EXPECT_EQ(count, 1U);
    return std::pair<std::uint64_t, crpc_status>(completions->tag, completions->status);
  };
  crpc_sharded_session* sharded_session = nullptr;
  auto opening = start_opening(server.get_local_address().to_string(), 1);
  EXPECT_THAT(wait_for_completion(), testing::Pair(1U, CRPC_STATUS_UNAVAILABLE));
  EXPECT_THAT(take_message(crpc_client_finish_sharded_opening(client.get(), opening.get(), &sharded_session)),
              HasSubstr("no seed has stated the shards of service counter"));
  opening = start_opening("127.0.0.1:1", 2);
  EXPECT_THAT(take_message(crpc_client_finish_sharded_opening(client.get(), opening.get(), &sharded_session)),
              HasSubstr("has not completed yet"));
  opening.reset();
  EXPECT_THAT(wait_for_completion(), testing::Pair(2U, CRPC_STATUS_CANCELLED));
}

TEST(CApiNamesTest, UndefinedValuesAreUnrecognized) {
  for (const int value : {-1, 200, 256}) {
    EXPECT_STREQ(crpc_status_get_name(value), "unrecognized");
    EXPECT_STREQ(crpc_execution_get_name(value), "unrecognized");
  }
}

}  // namespace
}  // namespace test_service
