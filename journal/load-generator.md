# Load generator and ledger handler

`crpc-ledger` produces the performance figures, so its own cost and bias had to be small and known. All runs:
32-vCPU AMD EPYC virtual machine, loopback, encrypted, busy polling, one server core, 2 s per run, variants
alternating. Other work kept the load average near 30, so compare only within a table.

## The account's cache miss

The first deep-pipeline run (32 B, 4 connections x 1,024) served 4.0M calls/s with 10M accounts and 8.4M with
1,000. The handler took 65% of the server's samples although the table was on huge pages. The wrong guess was
that out-of-order execution would overlap the misses of consecutive calls.

| M calls/s, three runs | 1,000 accounts | 10M accounts |
|---|---|---|
| Fields converted with `std::bit_cast` | 8.4, 9.1, 9.3 | 4.5, 4.2, 4.1 |
| Fields packed in registers | 8.9, 8.8, 9.7 | 4.7, 3.9, 5.3 |
| That, and `Endpoint::set_prefetch_callback` (chosen) | 9.5, 9.1, 9.6 | 8.8, 8.8, 8.4 |

With `bit_cast`, GCC built the words on the stack and reloaded them 16 bytes at a time, which stalls store
forwarding. Packing in registers, together with a separate branch for the unshared table, cut the handler from
28% to 16% of the samples at 1,000 accounts; the gain in rate is within the noise. Prefetching for a whole
datagram before its handlers run doubles the rate at 10M accounts and has no measurable cost at 1,000.

Zipf ranks are permuted over the table. Without that, the busy accounts would share cache lines and flatter
the result.

## Driving many endpoints

Four generator threads, 32 B calls.

| Readiness from | p50 in us, 2,000 endpoints, 20k calls/s | Server's k calls/s, 75 endpoints, one call per datagram |
|---|---|---|
| `Endpoint::poll` on each in turn | 877, 901, 844 | 158, 152, 187 |
| `poll(2)` over the sockets | 154, 168, 160 | 156, 156, 196 |
| epoll over `get_file_descriptor` | 28, 29, 30 | 153, 140, 126 |
| epoll over `get_socket_descriptor` (chosen) | 28, 28, 30 | 143, 141, 179 |

The last three rows take deadlines from a tournament tree. `get_file_descriptor` needs three descriptors per
endpoint, so 19,000 endpoints failed under a limit of 20,000 files.

The client's epoll costs the *server* about 9% against `poll(2)`, presumably because on loopback the sender's
core runs the receiver's wake-up callback. Switching to `poll(2)` for few endpoints would raise crpc's figures,
but the TCP and echo clients use epoll too, and the comparison should stay equal.

## Reading the clock

One generator thread, 4 connections x 1,024: reading the clock at each completion gave 4.9, 3.6 and 3.9M
calls/s. Reading it at the first completion of a poll and then at every 16th (chosen) gave 4.8, 4.0 and 4.8M.
A latency is then understated by at most the time to process 15 completions, about 3 us at that rate, and
not at all with one call in flight. `--history` reads the clock for every call.

## Accounting under overload

- A queue that drains after the run would add up to one timeout's worth of calls to the rate, so rates count
  completions within the interval, while latencies count arrivals within it.
- At 8M calls/s offered, four threads fell 14M arrivals behind. Each iteration issues at most 1,024 arrivals
  before it polls, and arrivals that were never issued count as failures.
- The timeout counts from submission, not from the scheduled arrival. Otherwise a late generator would send
  only expired calls and report a collapse that the server does not have.

## Bulk messages

Filling 4 MiB per call would stall the endpoint thread, so bulk messages are built once and shared. They
therefore carry no call id: the check distinguishes only the 4 or 16 variants in rotation. A large
`--request-bytes` or `--response-bytes` gives the per-call check at any size. The first sliced builder was off
by the 32 header bytes, which the verification caught on every response.

## Polling many endpoints

On loopback the server's send runs the client socket's wakeup, and an epoll registration makes that dearer. A busy-polling
generator now calls `poll` on its sockets. The saturated server gained 2%, and 8% with batches of 8 calls. This is a gain of
the harness, not of the library, and comparisons with 1249c1d include it.

An iteration used to poll 16 due endpoints before it issued arrivals or looked for responses. Polling one, and scanning the
sockets after every second, took the median of `server` at 5M calls/s from 0.79-0.85 to 0.58-0.64 ms; p99 stayed near 2 ms. The first
attempt collapsed to 0.6M calls/s, because a generator that was behind issued 1,024 calls per poll. It now polls in proportion.

A scan of all 37 sockets of a thread took 14% of its time in `server`, mostly in cache misses on the kernel's socket objects.
The generator now scans only the endpoints that expect a reply, and all of them once per millisecond. The share of calls over 1 ms
fell from 8.4% to 2.3%. This too is a gain of the harness: a real client has one socket. Issuing arrivals in groups of 20 us,
and scanning after every first or fourth send, changed nothing.

`server/unequal` gave 8 threads to its 576 light endpoints and 8 to its 24 heavy ones, so the first were overloaded (p99 2.9 ms).
They now have 12 and 4.

Unpacking a request from three words, to keep it in registers, made the saturated server 25% *slower*. GCC stored the fields
one by one and reloaded them as a vector. Such a load waits until all earlier stores have left the store buffer, and those wait
behind the account's prefetch.
