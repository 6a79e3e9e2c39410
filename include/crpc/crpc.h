#pragma once

// The whole API, except crpc/http_endpoint.h, crpc/protobuf.h, crpc/testing.h and crpc/replication/.

#include "crpc/attachment.h"
#include "crpc/builtin_methods.h"
#include "crpc/client.h"
#include "crpc/endpoint.h"
#include "crpc/idle_waiter.h"
#include "crpc/method_id.h"
#include "crpc/retry.h"
#include "crpc/server.h"
#include "crpc/sleep.h"
#include "crpc/stream_handler.h"
#include "crpc/stream_writer.h"
#include "crpc/task.h"
#include "crpc/typed.h"
#include "crpc/when_all.h"
