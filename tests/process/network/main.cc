#include <gtest/gtest.h>

#include "process/network/network_namespace.h"

int main(int argc, char** argv) {
  crpc::test::enter_user_namespace({argv, static_cast<std::size_t>(argc)});
  ::testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
