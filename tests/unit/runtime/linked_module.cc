// A shared object that links the static library. fork_test.cc loads two of them.

#include "crpc/crpc.h"

extern "C" void create_client() { const crpc::Client client({.credentials = crpc::ClusterKey::generate()}); }
