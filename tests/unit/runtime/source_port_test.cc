#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cstddef>

#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

/// Makes the socket calls of this thread fail with EMFILE. RLIMIT_NOFILE would affect the sanitizers too.
bool deny_new_sockets() {
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EMFILE),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(SourcePortTest, NestedCallWithoutASocketNamesTheDescriptorLimit) {
  const ClusterKey key = ClusterKey::generate();
  Server backend({.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  backend.start();
  Server gateway({.listen = "127.0.0.1:0",
                  .thread_count = 2,
                  .credentials = key,
                  .service_name = ServiceName::make_unnamed()});
  gateway.register_method(kCustom, [&backend](ServerCall call) -> Task<> {
    EXPECT_TRUE(deny_new_sockets());
    const Session session =
        Endpoint::get_current()->open_session(backend.get_local_address(), kUnnamedSession);
    const CallOptions options{.timeout = 100ms};
    call.forward_result(co_await session.call(kEcho, call.request(), options));
  });
  gateway.start();
  Client client({.credentials = key});
  EXPECT_THAT(client.open_session(gateway.get_local_address(), kUnnamedSession)
                  .call_blocking(kCustom, ByteView{}, kCallOptions),
              AllOf(IsRefusal(Status::kUnavailable), HasErrorText("descriptor limit (RLIMIT_NOFILE)")));
}

}  // namespace
}  // namespace crpc::test
