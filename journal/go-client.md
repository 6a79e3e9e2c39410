# The Go client

## Problem

The gateways are written in Go. A plain cgo wrapper around `crpc_session_call` had made 197,000 calls/s on two cores. A blocking C call holds a
thread for each waiting goroutine, and a callback from a C thread into Go costs a switch of stacks and a scheduler round for each call.

## Options

| Option | Verdict |
|---|---|
| `crpc_session_call_blocking` | Not built: 1,000 waiting goroutines would be 1,000 threads |
| A Go callback for each result | That is the wrapper above |
| A completion queue in C code inside the Go package | Not built. It would need `crpc_session_call`, which allocates a shared id and copies the session handle for each call, and no other language could use it |
| **A completion queue in the C API** | Chosen. One cgo call submits, and one takes a whole batch of results. The consumer waits on an eventfd in Go's network poller, which is written only while the consumer sleeps |
| The protocol in Go | Not built: a second implementation of recovery and congestion control |

Three details of the Go side:

- Pending calls are reused with their channels, so a call allocates only its response.
- The request goes through a `const char*` parameter. With `void*`, cgo checks the whole allocation for Go pointers. This was not measured alone.
- Finalizers free the C handles. An explicit `Close` that frees them would race with a concurrent `Call`, or need a lock for each call.

A deadline does not cancel the call from Go. The library ends it at the same time, and only its completion knows the execution.

## Measurements

`tests/packaging/check-go bench` alternates crpc and Debian's grpc-go 1.33, without TLS or message encoding, and verifies each response.
With the client on two cores, 512 goroutines and 32 B, three alternating runs of 3 s made 896,000, 909,000 and 894,000 calls/s, against 78,000, 77,000 and 64,000.
The machine had other load, of about 16 on its 32 cores. The plain wrapper was not run again.
