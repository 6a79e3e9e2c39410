#include <gtest/gtest.h>

#include "crpc/crpc.h"
#include "endpoint/retry_budget.h"

namespace crpc::test {
namespace {

TEST(RetryBudgetTableTest, ErasesOnlyTheSpentBudgetsOfDestroyedMutableNames) {
  const Address address = Address::resolve("127.0.0.1:7400");
  const MutableServerName live_name({address});
  Client client({.credentials = Credentials::make_insecure()});
  const auto take_token = [&](const ServerName& name) {
    const auto budget = client.open_session(name, kUnnamedSession).get_backend().share_retry_budget(0.1, 10);
    budget->take_token();
    client.run_on_endpoints([](Endpoint&, std::size_t) {});  // Waits for the release of the session.
    return std::weak_ptr(budget);
  };
  const auto address_budget = take_token(address);
  const auto live_name_budget = take_token(live_name);
  const auto destroyed_name_budget = take_token(MutableServerName({address}));
  for (int index = 0; index < 20; ++index) take_token(MutableServerName({address}));
  EXPECT_TRUE(destroyed_name_budget.expired());
  EXPECT_FALSE(address_budget.expired());
  EXPECT_FALSE(live_name_budget.expired());
}

}  // namespace
}  // namespace crpc::test
