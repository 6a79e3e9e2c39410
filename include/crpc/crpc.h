#pragma once

// The whole API, except the Protocol Buffers adapter (crpc/protobuf.h) and crpc::testing.

#include "crpc/builtin_methods.h"
#include "crpc/client.h"
#include "crpc/endpoint.h"
#include "crpc/server.h"
#include "crpc/task.h"
#include "crpc/typed.h"
