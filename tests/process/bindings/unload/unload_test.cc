#include <crpc/crpc_c.h>
#include <dlfcn.h>
#include <gtest/gtest.h>

#include <thread>

#define CRPC_FIND_FUNCTION(library, name) reinterpret_cast<decltype(&(name))>(dlsym(library, #name))

namespace {

void open_session_to_host_name(void* library) {
  crpc_credentials* credentials = nullptr;
  crpc_client* client = nullptr;
  crpc_session_options* options = nullptr;
  crpc_session* session = nullptr;
  ASSERT_EQ(CRPC_FIND_FUNCTION(library, crpc_credentials_make_insecure)(&credentials), nullptr);
  ASSERT_EQ(CRPC_FIND_FUNCTION(library, crpc_client_create)(credentials, nullptr, &client), nullptr);
  ASSERT_EQ(CRPC_FIND_FUNCTION(library, crpc_session_options_create)(&options), nullptr);
  CRPC_FIND_FUNCTION(library, crpc_session_options_set_unnamed)(options);
  ASSERT_EQ(
      CRPC_FIND_FUNCTION(library, crpc_client_open_session)(client, "localhost:7400", options, &session),
      nullptr);
  CRPC_FIND_FUNCTION(library, crpc_session_destroy)(session);
  CRPC_FIND_FUNCTION(library, crpc_session_options_destroy)(options);
  CRPC_FIND_FUNCTION(library, crpc_client_destroy)(client);
  CRPC_FIND_FUNCTION(library, crpc_credentials_destroy)(credentials);
}

TEST(UnloadTest, LibraryStaysMappedForItsResolverThreads) {
  void* const library = dlopen(CRPC_C_LIBRARY_PATH, RTLD_NOW);
  ASSERT_NE(library, nullptr);
  // The thread-local objects of a live thread would keep the library mapped too.
  std::thread(open_session_to_host_name, library).join();
  ASSERT_EQ(dlclose(library), 0);
  EXPECT_NE(dlopen(CRPC_C_LIBRARY_PATH, RTLD_NOW | RTLD_NOLOAD), nullptr);
}

}  // namespace
