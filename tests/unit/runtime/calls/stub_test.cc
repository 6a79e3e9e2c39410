#include "store/store.crpc.h"
#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

using google::protobuf::Empty;
using store::common::Entry;
using store::v1::StoreClient;
using store::v1::StoreService;

template <class Stub>
constexpr bool kAcceptsBracedCallback = requires(Stub stub, void (*callback)(const CallResult&)) {
  stub.get_entry({}, {.on_resolution = callback});
};
static_assert(kAcceptsBracedCallback<StoreClient> != detail::kDestroysBracedMembersTwice);

static_assert(StoreService::kDelete.id == derive_method_id("store.v1.Store/Delete"));

Entry make_entry(const std::string& value) {
  Entry entry;
  entry.set_value(value);
  return entry;
}

Entry::Key make_key(const std::string& text) {
  Entry::Key key;
  key.set_text(text);
  return key;
}

/// Has one handler of each form.
struct Store {
  Entry get_entry(const Entry::Key& key) const {
    return make_entry(key.text() + (Endpoint::get_current() == nullptr ? " on a worker" : " inline"));
  }
  Task<Entry> get_http_status(const Empty& /*request*/) {
    co_await sleep_for(1us);
    co_return make_entry("200");
  }
  void delete_(const Entry::Key& key, TypedCall<Empty> call) {  // NOLINT(readability-identifier-naming)
    deferred_call_count = Endpoint::get_current()->get_statistics().deferred_calls;
    call.fail("cannot delete " + key.text());
  }
  Task<> lock_entry(const Entry::Key& key, TypedCall<Entry> call) {
    co_await sleep_for(1us);
    call.respond(make_entry("locked " + key.text()));
  }

  std::atomic<std::uint64_t> deferred_call_count = 1;
};

class StubTest : public LoopbackTest {
 protected:
  StubTest() {
    create_server();
    StoreService::register_methods(*server, store, {.get_entry = {.dispatch = Dispatch::kWorkerPool}});
    start_and_connect();
  }
  ~StubTest() override { server->stop(); }

  Store store;
};

TEST_F(StubTest, ReachesEachFormOfHandler) {
  const StoreClient stub(session);
  EXPECT_EQ(stub.delete_blocking(make_key("a"), kCallOptions).error_message, "cannot delete a");
  EXPECT_EQ(store.deferred_call_count, 0U);
  EXPECT_EQ(stub.get_entry_blocking(make_key("b"), kCallOptions).get_response().value(), "b on a worker");
  EXPECT_EQ(stub.get_http_status_blocking({}, kCallOptions).get_response().value(), "200");
  EXPECT_EQ(stub.lock_entry_blocking(make_key("c"), kCallOptions).get_response().value(), "locked c");
}

TEST_F(StubTest, CallsWithACallbackAndFromACoroutine) {
  const StoreClient stub(session);
  const Entry::Key entry_key = make_key("a");
  Collector<TypedResult<Entry>> entries;
  stub.lock_entry(entry_key, kCallOptions, entries.make_callback());
  EXPECT_EQ(entries.take_value().get_response().value(), "locked a");
  const auto [locked, entry] =
      sync_wait(when_all(stub.lock_entry(entry_key, kCallOptions), stub.get_entry(entry_key, kCallOptions)));
  EXPECT_EQ(locked.get_response().value(), "locked a");
  EXPECT_EQ(entry.get_response().value(), "a on a worker");
}

}  // namespace
}  // namespace crpc::test
