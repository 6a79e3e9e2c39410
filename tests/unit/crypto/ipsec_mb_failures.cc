// The linker redirects two functions of intel-ipsec-mb to the mocks below. Initialization never succeeds in
// this program, so every test repeats it.

#include <gmock/gmock.h>
#include <intel-ipsec-mb.h>

#include "crpc/client.h"
#include "crpc/endpoint.h"
#include "crpc/server.h"

namespace {

IMB_ARCH mock_architecture = IMB_ARCH_NONE;
int mock_error = 0;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the names of `ld --wrap`.
extern "C" void __wrap_init_mb_mgr_auto(IMB_MGR*, IMB_ARCH* architecture) {
  *architecture = mock_architecture;
}
extern "C" int __wrap_imb_get_errno(IMB_MGR*) { return mock_error; }
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace crpc {
namespace {

void expect_setup_errors(const std::string& text) {
  const auto throws_error = ::testing::ThrowsMessage<Error>(::testing::HasSubstr(text));
  const ClusterKey key = ClusterKey::generate();
  EXPECT_THAT([&] { const Endpoint endpoint({.credentials = key}); }, throws_error);
  EXPECT_THAT([&] { const Client client({.credentials = key}); }, throws_error);
  EXPECT_THAT(
      [&] {
        const Server server(
            {.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
      },
      throws_error);
  EXPECT_NO_THROW(Endpoint({.credentials = Credentials::make_insecure()}));
}

TEST(IpsecMb, ProcessorWithoutAesNiIsASetupError) {
  mock_architecture = IMB_ARCH_NONE;
  mock_error = ENODEV;
  expect_setup_errors("AES-NI");
}

#if IMB_VERSION_NUM >= IMB_VERSION(1, 3, 0)
TEST(IpsecMb, FailedSelfTestIsASetupError) {
  mock_architecture = IMB_ARCH_AVX2;
  mock_error = IMB_ERR_SELFTEST;
  expect_setup_errors(imb_get_strerror(IMB_ERR_SELFTEST));
}
#endif

}  // namespace
}  // namespace crpc
