# The published figures

These are the runner's tables behind [Performance](../docs/performance.md), at commit 8367394, on a 32-vCPU AMD EPYC (family 26) virtual machine
with Linux 7.3. All were measured within 20 minutes, which set the lengths of the runs and the choice of rows. The Python extension was built from 62c8fc0, the
parent commit. A sample of the process list every 5 to 10 s showed no other load.

## One attempt was discarded

The first series of `server/full`, at 62c8fc0, overlapped with 12 simulation jobs and a fault test during its second and third run. Its first run held
the SLO, its second had a p99 of 89 ms, and its third built a backlog in which calls timed out. It was repeated once the machine was idle. So 28 busy-polling threads
have no slack for neighbors on 32 vCPUs. Every other case ran once on the idle machine, and all of its runs are below.

A longer warm-up was considered, because the host backs memory lazily. The timelines showed no backlog at the start, so it stays at 0.3 s.

## Results that need an explanation

- **1% loss.** In `loss/switched`, the three runs of 75 x 64 kept 95%, 96% and 74%. A run of 2 s has only four periods of each kind, and the loss-free rates of the
  runs were 2.3M, 3.2M and 2.5M calls/s, so a change of the host's speed can explain it. That was not confirmed. `sparse/saturated` kept 73% under constant
  loss, with 13% resent and 6,900 socket buffer overflows, where the switched runs kept 99.6% with 1% resent. The cause was not isolated.
- **Eight CUBIC flows with a 1 MB queue.** Only 59 to 60% of the small calls were served in the median and worst run, in the 3 s after a warm-up of 1 s.
- **Eight server threads** miss a p99 of 1 ms by 0.25 ms at 5M calls/s, and still by 0.06 ms at 4M. The control is a minimal prototype with pooled threads, a fixed batch
  delay of 700 us, and no deadlines, congestion control or replication. In runs of 2 s before and after that series, its p99 at 5M calls/s was 0.82 and 0.85 ms
  on 8 threads, and 0.84 and 0.84 ms on 9. So the miss is the library's, not the host's.

Three of these were repeated afterwards with longer runs, on 12 vCPUs beside a heavy build. They are not published. Cells are the median (worst) of three runs.

| Case | Result |
|---|---|
| `loss/switched`, 75 x 64, 10 s | 95% (95%) kept: the run with 74% did not recur |
| `sparse/saturated`, 5 s | 99.5k (94.4k) calls/s without loss and 114k (89.3k) with it: the 73% did not recur |
| `coexistence/small-cubic`, 8 flows, 1 MB, 10 s | 83% (62%) served, and 21% failed. So this is no transient of the first seconds. Its cause was not isolated |

## Tables

```
$ bench/run server/full
server/full (92 s): whole runs on 12 server threads, 0 us in the handler
                p99  worst  ratio    p50   p99.9  failed  calls/s  windows in SLO  bulk p99  calls/dgram  resent  kernel drops  client cores   busy
  5M/s: crpc  778us  803us      -  393us  1.06ms      0%       5M           96.3%    37.2ms          3.3   2.08%             0            16  90.3%
  method 3 x 30 s, busy polling
  met    5M/s: crpc: the SLO in every run (measured 3 of 3)
  note   the clients' cores may be the limit in: 5M/s: crpc
```

```
$ bench/run server/8-threads --seconds 10
server/8-threads (32 s): whole runs on 8 server threads, 0 us in the handler
                 p99   worst  ratio    p50   p99.9  failed  calls/s  windows in SLO  bulk p99  calls/dgram  resent  kernel drops  client cores   busy
  5M/s: crpc  1.25ms  1.26ms      -  606us  1.59ms      0%       5M              5%    25.2ms         3.66   2.08%             0            16  79.4%
  method 3 x 10 s, busy polling
  MISSED 5M/s: crpc: the SLO in every run (measured 0 of 3)
```

```
$ bench/run server/8-threads --seconds 10 --rate 500000
server/8-threads (32 s): whole runs on 8 server threads, 0 us in the handler
                 p99  worst  ratio    p50   p99.9  failed  calls/s  windows in SLO  bulk p99  calls/dgram  resent  kernel drops  client cores   busy
  4M/s: crpc  1.06ms  1.1ms      -  524us  1.38ms      0%       4M             35%    23.1ms         3.41   2.11%             0            16  74.7%
  method 3 x 10 s, busy polling
  MISSED 4M/s: crpc: the SLO in every run (measured 0 of 3)
```

```
$ bench/run server/blocking --seconds 10
server/blocking (32 s): whole runs on 10 server threads, 0 us in the handler
                p99   worst  ratio    p50   p99.9  failed  calls/s  windows in SLO  bulk p99  calls/dgram  resent  kernel drops  client cores   busy
  5M/s: crpc  983us  1.08ms      -  487us  1.26ms      0%       5M             71%      27ms         3.51   2.08%             0            16  85.1%
  method 3 x 10 s, no busy polling
  MISSED 5M/s: crpc: the SLO in every run (measured 2 of 3)
  note   the clients' cores may be the limit in: 5M/s: crpc
```

```
$ bench/run server/stall --seconds 10
server/stall (32 s): whole runs on 12 server threads, 0 us in the handler
                p99  worst  ratio    p50   p99.9  failed  calls/s  windows in SLO  bulk p99  calls/dgram  resent  kernel drops  client cores   busy
  5M/s: crpc  918us  934us      -  410us  13.1ms      0%       5M             68%    40.4ms         3.33   2.12%             0            16  92.3%
  method 3 x 10 s, busy polling
  met    5M/s: crpc: the SLO in every run (measured 3 of 3)
  note   handlers block for 5 to 20 ms, 2% of the time
  note   the clients' cores may be the limit in: 5M/s: crpc
```

```
$ bench/run server/unequal --seconds 10
server/unequal (34 s): whole runs on 12 server threads, 0 us in the handler
                p99  worst  ratio    p50   p99.9  failed  calls/s  windows in SLO  bulk p99  neighbor calls/s  neighbor p99  calls/dgram  resent  kernel drops  client cores   busy
  5M/s: crpc  803us  827us      -  418us  1.06ms      0%     2.5M             99%    40.9ms              2.5M         614us         2.46   2.07%             0            12  93.6%
  method 3 x 10 s, busy polling
  met    5M/s: crpc: the SLO in every run (measured 3 of 3)
  note   the neighbor has 4% of the endpoints
  note   the clients' cores may be the limit in: 5M/s: crpc
```

```
$ bench/run replicated/full
replicated/full (33 s): whole runs at p99 2 ms and p99.9 6 ms, on 8 threads of each server
           p99   worst  ratio    p50   p99.9  failed  calls/s  windows in SLO  bulk p99  calls/dgram  resent  kernel drops  client cores   busy
  3M/s  1.93ms  2.03ms      -  893us  9.83ms      0%       3M             71%    24.4ms         3.37   2.31%             0            16  66.8%
  method 3 x 10 s, busy polling
  MISSED 3M/s: the SLO in every run (measured 0 of 3)
```

```
$ bench/run fleet/slo --rate 500000 --peers --rows ': (crpc|tcp batch 400us.*)$'
fleet/slo (97 s): whole runs on one server core, 1% loss
                                          p99   worst  ratio    p50   p99.9  failed  calls/s  windows in SLO  bulk p99  calls/dgram  resent  kernel drops  client cores   busy
  500k/s: crpc                          811us   1.1ms      -  381us  1.34ms      0%     500k             84%    21.5ms         3.02   2.17%             0             6  38.4%
  500k/s: tcp batch 400us               187ms   189ms   230x  1.1ms   394ms      0%     500k              0%     738ms         2.62      1%             0             6  35.5%
  500k/s: tcp batch 400us rto_min 5ms  3.51ms  6.16ms  4.32x  991us  17.8ms      0%     500k              0%     491ms         2.55   1.01%             0             6  34.7%
  method 3 x 10 s, busy polling
  MISSED 500k/s: crpc: the SLO in every run (measured 2 of 3)
```

```
$ bench/run gateway/slo
gateway/slo (33 s): 3.3M calls/s from 3 producer threads through 9 endpoint threads of a new Client, with 1% loss
          p99  worst  ratio    p50   p99.9  calls/s  errors  resent  calls/dgram  resent  client cores
  crpc  762us  762us      -  344us  1.02ms     3.3M       0    2.2%          3.1    2.2%            12
  method 3 x 10 s, no busy polling
  met    crpc: p99 <= 1ms (measured 762us)
  met    crpc: p99.9 <= 3ms (measured 1.02ms)
  met    crpc: calls/s >= 3.27M (measured 3.3M)
  met    crpc: errors <= 330 (measured 0)
  met    crpc: resent <= 15% (measured 2.2%)
```

```
$ bench/run idiomatic/small idiomatic/large --rows '^(64 |512 |16384 |requests|responses)'
idiomatic/small (44 s): 16 B and an attachment of 256 B
                          calls/s  worst   ratio  errors
  64 calls: raw                1M   899k       -       0
  64 calls: idiomatic        715k   689k  0.715x       0
  512 calls: raw             925k   865k       -       0
  512 calls: idiomatic       726k   657k  0.785x       0
  16384 calls: raw          1.09M   847k       -       0
  16384 calls: idiomatic     673k   513k  0.619x       0
  method 3 x 2 s (under 10 s: for comparisons only), no busy polling
  met    64 calls: idiomatic / 64 calls: raw: calls/s >= 0.7x (measured 0.715x)
  met    512 calls: idiomatic / 512 calls: raw: calls/s >= 0.7x (measured 0.785x)
  MISSED 16384 calls: idiomatic / 16384 calls: raw: calls/s >= 0.7x (measured 0.619x)
idiomatic/large (30 s): four outstanding messages of 4 MB
                        calls/s  worst   ratio  errors
  requests: raw             378    351       -       0
  requests: idiomatic       300    274  0.794x       0
  responses: raw            421    358       -       0
  responses: idiomatic      276    262  0.656x       0
  method 3 x 2 s (under 10 s: for comparisons only), no busy polling
  MISSED requests: idiomatic / requests: raw: calls/s >= 0.8x (measured 0.794x)
  MISSED responses: idiomatic / responses: raw: calls/s >= 0.8x (measured 0.656x)
```

```
$ bench/run one-client --rows '^512 calls'
one-client/threads (15 s): handlers of 20 us
                        calls/s  worst  ratio  errors
  512 calls: 1 threads    41.7k    41k      -       0
  512 calls: 4 threads     170k   168k  4.07x       0
  method 3 x 2 s (under 10 s: for comparisons only), no busy polling
  met    512 calls: 4 threads / 512 calls: 1 threads: calls/s >= 3x (measured 4.07x)
```

```
$ bench/run fleet/server-core fleet/loss-free --peers --seconds 2 --rows '^(crpc|tcp|tls|grpc)$'
fleet/server-core (34 s): one saturated server core, 64 calls in flight per connection, 1% loss
        calls/s  worst    ratio     p50     p99   p99.9   failed  calls/dgram  resent  kernel drops  client cores   busy
  crpc     2.8M  1.96M        -  1.54ms  3.67ms  5.11ms       0%         4.32   2.04%             0             6  38.4%
  tcp     2.11M  1.61M   0.754x   2.1ms  4.52ms  11.5ms       0%          4.9   1.04%             0             6    28%
  tls     1.23M  1.15M    0.44x  2.85ms  14.5ms   218ms       0%         5.02   1.05%             0             6  25.8%
  grpc    71.2k  61.7k  0.0255x  67.1ms   123ms   310ms  0.0141%         0.94   1.36%             0           4.2  58.9%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
fleet/loss-free (31 s): one saturated server core, 64 calls in flight per connection, no loss
        calls/s  worst    ratio     p50     p99   p99.9  failed  calls/dgram     resent  kernel drops  client cores   busy
  crpc    2.83M  1.92M        -  1.44ms  3.57ms  5.31ms      0%         4.34         0%             0             6  33.9%
  tcp     3.04M  2.49M    1.07x  1.59ms  2.06ms  2.23ms      0%         5.04  0.000354%             0             6  20.6%
  tls     1.62M   1.3M   0.571x  3.05ms  4.26ms  8.52ms      0%         5.03  0.000533%             0             6  21.6%
  grpc    47.3k  36.9k  0.0167x  93.3ms   180ms   187ms      0%        0.736     0.649%             0          4.38  29.1%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  info   crpc / tls: calls/s >= 2x (measured 1.75x)
  info   crpc / tcp: calls/s >= 1x (measured 0.93x)
```

```
$ bench/run dense --peers --seconds 2 --rows '^(crpc|tcp|tls|grpc|1% loss: (crpc|tcp))$'
dense/7x1024 (29 s): 7 connections x 1,024 calls in flight, one server core
        calls/s  worst     ratio    p50    p99  p99.9  failed  calls/dgram  resent  kernel drops  client cores   busy
  crpc    24.3M  18.2M         -  274us  573us  631us      0%         34.1      0%             0             7  53.5%
  tcp     37.1M  35.5M     1.52x  172us  307us  348us      0%         39.4      0%             0             7  38.3%
  tls     21.5M  15.1M    0.884x  328us  451us  549us      0%         39.4      0%             0             7  32.1%
  grpc    43.6k  39.8k  0.00179x  172ms  224ms  226ms      0%         4.55  0.329%             0          4.32  15.6%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
dense/4x32 (43 s): 4 connections x 32 calls in flight, one server core
                 calls/s  worst    ratio     p50     p99   p99.9  failed  calls/dgram  resent  kernel drops  client cores    busy
  crpc             3.65M  3.59M        -  34.8us  70.7us  92.2us      0%           32      0%             0             4   36.6%
  tcp              3.89M  3.81M    1.07x  32.3us  74.8us  94.2us      0%           32      0%             0             4   33.7%
  tls              2.93M  2.77M   0.804x  39.4us  91.1us   128us      0%           32      0%             0             4   33.7%
  grpc             54.4k  50.1k  0.0149x  2.46ms  3.77ms   5.9ms      0%         2.33      0%             0           3.3   26.1%
  1% loss: crpc    4.14M  3.64M        -  27.6us  93.2us   131us      0%           32   2.44%             0             4   43.5%
  1% loss: tcp     25.3k  24.9k  0.0061x  17.2us   212ms   233ms      0%         31.9   1.94%             0             4  0.234%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
```

```
$ bench/run bulk/requests --peers --seconds 2 --rows '^4 MB: (1% loss: )?(crpc|tcp|tls|grpc)$'
bulk/requests (58 s): back-to-back requests
                       bulk bit/s  worst   ratio  bulk p99  resent  kernel drops  client cores   busy
  4 MB: crpc                18.5G  13.4G       -    5.24ms      0%             0             1    96%
  4 MB: tcp                 30.2G  23.9G   1.63x    3.08ms       -             0         0.995   100%
  4 MB: tls                 9.18G   7.9G  0.495x     7.8ms       -             0         0.999  99.6%
  4 MB: grpc                  12G  10.1G  0.649x    12.7ms       -             0         0.889  44.1%
  4 MB: 1% loss: crpc       12.7G  12.4G       -    7.27ms   1.53%             0             1  95.9%
  4 MB: 1% loss: tcp        4.46G  4.43G  0.352x     218ms       -             0         0.999  21.3%
  4 MB: 1% loss: tls        2.79G  1.69G   0.22x     315ms       -             0             1  29.8%
  4 MB: 1% loss: grpc        2.8G  2.35G  0.221x     214ms       -             0         0.945  7.61%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
```

```
$ bench/run bulk/responses --peers --seconds 2 --rows '^4 MB: (1% loss: )?(crpc|tcp)$'
bulk/responses (28 s): back-to-back responses
                       bulk bit/s  worst   ratio  bulk p99  kernel drops  client cores   busy
  4 MB: crpc                23.4G  22.1G       -     3.9ms             0             1  98.6%
  4 MB: tcp                 34.5G  34.1G   1.48x    2.59ms             0             1  64.7%
  4 MB: 1% loss: crpc       24.6G  24.5G       -    3.64ms             0             1  98.8%
  4 MB: 1% loss: tcp        7.28G  5.27G  0.296x     111ms             0             1  15.1%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
```

```
$ bench/run latency/1x1 --peers --rows '^(crpc|tcp|echo|grpc)$'
latency/1x1 (124 s): one 32 B call in flight
           p50   worst   ratio     p99   p99.9  failed  calls/s  calls/dgram  resent  kernel drops  client cores   busy
  crpc  12.3us    14us       -  22.3us  75.8us      0%    75.9k            1      0%             0             1  59.7%
  tcp   15.9us    16us   1.29x  25.6us    84us      0%    61.7k            1      0%             0             1  65.8%
  grpc  36.4us  37.9us   2.96x  90.1us   139us      0%    26.4k            1      0%             0         0.999  60.5%
  echo  10.2us  10.5us  0.833x  14.7us  70.7us      0%    95.2k            1      0%             0             1  55.9%
  method 3 x 10 s, busy polling
  info   crpc - echo: p50 <= 2us (measured 2.05us)
```

```
$ bench/run sparse/saturated --seconds 2
sparse/saturated (28 s): 5,000 endpoints, one call per datagram, one server core
                 calls/s  worst  ratio     p50     p99   p99.9  failed  calls/dgram  resent  kernel drops  client cores   busy
  crpc              115k  99.9k      -  41.4ms  56.1ms  56.6ms      0%            1      0%         1.37k             6  52.8%
  1% loss: crpc      84k  58.5k      -  56.6ms   153ms   187ms      0%            1   12.8%         6.92k             6  47.3%
  echo              141k   133k  1.22x  37.7ms  39.8ms  39.8ms      0%            1      0%             0             6  21.2%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  info   1% loss: crpc / echo: calls/s >= 0.85x (measured 0.594x)
```

```
$ bench/run loss/switched --seconds 2
loss/switched (39 s): saturated rate at 1% loss, switched on and off within a run
                rate kept  worst  ratio  loss-free calls/s  calls/s  failed  calls/dgram  resent  kernel drops  client cores   busy
  1x1: crpc           95%  94.5%      -              85.1k    80.8k      0%            1   1.18%             0             1  60.8%
  4x32: crpc        98.6%  96.6%      -              4.52M    4.38M      0%           32    1.7%             0             4  44.4%
  dense: crpc       91.9%  90.6%      -              27.5M    24.9M      0%         34.1  0.997%             0             7  61.6%
  sparse: crpc      99.6%  97.9%      -               126k     126k      0%            1   1.01%         2.26k             6  47.7%
  fleet: crpc       94.9%  74.2%      -              2.48M     2.2M      0%         4.33      1%             0             6  28.5%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  met    1x1: crpc: rate kept in the worst run >= 80% (measured 94.5%)
  met    4x32: crpc: rate kept in the worst run >= 80% (measured 96.6%)
  met    dense: crpc: rate kept in the worst run >= 80% (measured 90.6%)
  met    sparse: crpc: rate kept in the worst run >= 80% (measured 97.9%)
  MISSED fleet: crpc: rate kept in the worst run >= 80% (measured 74.2%)
```

```
$ bench/run isolation/short --seconds 10
isolation/short (170 s): 2,000 small calls/s beside 4 MB messages, 1% loss
                                                                   p99   worst  ratio     p50  p99.9  failed  bulk bit/s  of the spare rate  queue drops  calls/dgram  resent  kernel drops  client cores   busy
  requests, 1Gbit/s: small only                                 82.9us  90.1us      -  18.7us  129us      0%           -                  -           0%            1   3.23%             0             1  2.44%
  requests, 1Gbit/s: queue 4MB, senders=1, other connection      270us   274us  3.26x  76.8us  385us      0%        899M              96.7%           0%            1   2.45%             0             1  4.21%
  requests, 1Gbit/s: queue 4MB, senders=8, own connection        729us   737us  8.79x   291us  958us      0%        903M                97%           0%         1.03   2.34%             0          1.99  96.4%
  responses, 1Gbit/s: small only                                81.9us   109us      -    20us  130us      0%           -                  -           0%            1   3.09%             0             1  2.64%
  responses, 1Gbit/s: queue 500kB, senders=8, other connection   360us   377us   4.4x   109us  500us      0%        903M                97%           0%            1    2.7%             0             1  4.04%
  method 3 x 10 s, busy polling
  met    requests, 1Gbit/s: queue 4MB, senders=1, other connection - requests, 1Gbit/s: small only: p99 <= 500us (measured 187us)
  met    requests, 1Gbit/s: queue 4MB, senders=1, other connection: failed <= 0% (measured 0%)
  met    requests, 1Gbit/s: queue 4MB, senders=1, other connection: of the spare rate >= 70% (measured 96.7%)
  MISSED requests, 1Gbit/s: queue 4MB, senders=8, own connection - requests, 1Gbit/s: small only: p99 <= 500us (measured 646us)
  met    requests, 1Gbit/s: queue 4MB, senders=8, own connection: failed <= 0% (measured 0%)
  met    requests, 1Gbit/s: queue 4MB, senders=8, own connection: of the spare rate >= 70% (measured 97%)
  met    responses, 1Gbit/s: queue 500kB, senders=8, other connection - responses, 1Gbit/s: small only: p99 <= 500us (measured 279us)
  met    responses, 1Gbit/s: queue 500kB, senders=8, other connection: failed <= 0% (measured 0%)
  met    responses, 1Gbit/s: queue 500kB, senders=8, other connection: of the spare rate >= 70% (measured 97%)
```

```
$ bench/run isolation/requests-loss --rows '^(small only|bulk only|same session)'
isolation/requests-loss (93 s): 20,000 small calls/s beside 4 MB requests, 1% loss
                         p99   worst  ratio     p50  p99.9  failed  bulk bit/s  calls/dgram  resent  kernel drops  client cores   busy
  small only          74.8us  82.9us      -  17.4us  114us      0%           -         1.03   3.31%             0             1  21.1%
  bulk only                -       -      -       -      -       -       15.4G            -   1.54%             0             1  95.4%
  same session: crpc   141us   147us      -  51.2us  195us      0%       12.9G         1.22   2.51%             0             1  95.8%
  method 3 x 10 s, busy polling
  met    same session: crpc - small only: p99 <= 200us (measured 66.6us)
  met    same session: crpc / bulk only: bulk bit/s >= 0.7x (measured 0.842x)
```

```
$ bench/run incast/short
incast/short (15 s): 300 clients, small calls, 1Gbit/s
                    goodput  worst  ratio  queue drops  Jain  timeouts     p99  calls/dgram  resent  kernel drops  client cores   busy
  threads=1: crpc     94.4%  94.4%      -        1.14%     1         0    11ms         4.35   2.97%             0            16  20.3%
  threads=12: crpc    94.2%  94.2%      -        2.22%     1         0  11.1ms         4.35   3.22%             0            16  20.7%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  met    threads=1: crpc: goodput >= 90% (measured 94.4%)
  met    threads=1: crpc: queue drops <= 2% (measured 1.14%)
  met    threads=1: crpc: timeouts <= 0 (measured 0)
  met    threads=12: crpc: goodput >= 90% (measured 94.2%)
  MISSED threads=12: crpc: queue drops <= 2% (measured 2.22%)
  met    threads=12: crpc: timeouts <= 0 (measured 0)
```

```
$ bench/run incast/64k-1g incast/small-250m --seconds 2 --rows '^300 clients, threads=1:'
incast/64k-1g (8 s): closed loops into 1Gbit/s
                                goodput  worst  ratio  queue drops   Jain  timeouts    p99  resent  kernel drops  client cores   busy
  300 clients, threads=1: crpc    97.1%  96.7%      -       0.658%  0.998         0  195ms   1.03%             0            15  20.3%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  met    300 clients, threads=1: crpc: goodput >= 90% (measured 97.1%)
  met    300 clients, threads=1: crpc: queue drops <= 2% (measured 0.658%)
  met    300 clients, threads=1: crpc: timeouts <= 0 (measured 0)
incast/small-250m (8 s): closed loops into 250Mbit/s
                                goodput  worst  ratio  queue drops   Jain  timeouts     p99  calls/dgram  resent  kernel drops  client cores   busy
  300 clients, threads=1: crpc    95.1%  94.3%      -        7.15%  0.999        50  43.5ms         4.34   3.19%             0            15  6.77%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  met    300 clients, threads=1: crpc: goodput >= 90% (measured 95.1%)
  MISSED 300 clients, threads=1: crpc: queue drops <= 2% (measured 7.15%)
  MISSED 300 clients, threads=1: crpc: timeouts <= 0 (measured 50)
```

```
$ bench/run incast/64k-10g --seconds 2 --rows '^300 clients'
incast/64k-10g (8 s): closed loops into 10Gbit/s
                                 goodput  worst  ratio  queue drops   Jain  timeouts     p99  resent  kernel drops  client cores   busy
  300 clients, threads=12: crpc      53%  49.9%      -        5.49%  0.999         0  40.9ms   5.43%             0          15.5  62.1%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  MISSED 300 clients, threads=12: crpc: goodput >= 90% (measured 53%)
  MISSED 300 clients, threads=12: crpc: queue drops <= 2% (measured 5.49%)
  met    300 clients, threads=12: crpc: timeouts <= 0 (measured 0)
  note   the emulated link runs on one core, and reaches this rate only with GSO batches
```

```
$ bench/run incast/gather --seconds 2 --rows '^1Gbit/s, threads=4'
incast/gather (15 s): one multi-threaded Client reads 64 KB from each of 300 servers
                      goodput  worst  ratio  queue drops  timeouts
  1Gbit/s, threads=4    95.5%  95.1%      -        2.11%         0
  method 3 x 2 s (under 10 s: for comparisons only), no busy polling
  met    1Gbit/s, threads=4: goodput >= 90% (measured 95.5%)
  MISSED 1Gbit/s, threads=4: queue drops <= 2% (measured 2.11%)
  met    1Gbit/s, threads=4: timeouts <= 0 (measured 0)
```

```
$ bench/run 'coexistence/small-*' --seconds 3 --rows '^8 flows'
coexistence/small-cubic (32 s): small calls of one connection beside cubic flows
                        served  worst   ratio  offered  failed     p99  neighbor bit/s  calls/dgram  resent  kernel drops  client cores   busy
  8 flows, queue 100KB    100%   100%       -    31.1k      0%  8.78ms            872M         1.66   5.02%             0         0.994  54.1%
  8 flows, queue 1MB     60.2%  59.4%  0.599x    31.1k   35.9%     inf            905M          4.4  0.124%             0         0.997  15.5%
  method 3 x 3 s (under 10 s: for comparisons only), busy polling
  met    8 flows, queue 100KB: served >= 98% (measured 100%)
  met    8 flows, queue 100KB: failed <= 0% (measured 0%)
  MISSED 8 flows, queue 1MB: served >= 98% (measured 60.2%)
  MISSED 8 flows, queue 1MB: failed <= 0% (measured 35.9%)
coexistence/small-bbr (32 s): small calls of one connection beside bbr flows
                        served  worst   ratio  offered  failed     p99  neighbor bit/s  calls/dgram  resent  kernel drops  client cores   busy
  8 flows, queue 100KB    100%   100%       -    31.1k      0%  54.5ms            871M         3.42   24.4%             0         0.866  66.8%
  8 flows, queue 1MB      100%  99.9%  0.996x    31.1k      0%  7.86ms            877M         2.65      0%             0         0.876  82.5%
  method 3 x 3 s (under 10 s: for comparisons only), busy polling
  met    8 flows, queue 100KB: served >= 98% (measured 100%)
  met    8 flows, queue 100KB: failed <= 0% (measured 0%)
  met    8 flows, queue 1MB: served >= 98% (measured 100%)
  met    8 flows, queue 1MB: failed <= 0% (measured 0%)
```

```
$ bench/run 'coexistence/bulk-*' --seconds 3 --rows '^8 flows'
coexistence/bulk-cubic (32 s): 512 KB requests of one connection beside cubic flows
                        of one TCP flow   worst   ratio  bulk bit/s  neighbor bit/s  queue drops   resent  kernel drops  client cores   busy
  8 flows, queue 100KB           0.917x  0.803x       -       97.9M            854M        3.61%    5.67%             0         0.999  6.52%
  8 flows, queue 1MB             0.581x  0.254x  0.634x       64.3M            885M       0.544%  0.0644%             0         0.998  9.66%
  method 3 x 3 s (under 10 s: for comparisons only), busy polling
  met    8 flows, queue 100KB: timeouts <= 0 (measured 0)
  met    8 flows, queue 100KB: bulk bit/s >= 4.19M (measured 97.9M)
  met    8 flows, queue 1MB: timeouts <= 0 (measured 0)
  met    8 flows, queue 1MB: bulk bit/s >= 4.19M (measured 64.3M)
coexistence/bulk-bbr (32 s): 512 KB requests of one connection beside bbr flows
                        of one TCP flow   worst   ratio  bulk bit/s  neighbor bit/s  queue drops  resent  kernel drops  client cores   busy
  8 flows, queue 100KB            1.18x   1.15x       -        122M            824M        34.1%     19%             0         0.931  28.9%
  8 flows, queue 1MB             0.619x  0.409x  0.524x       68.5M            885M        8.22%   3.19%             0         0.969  19.9%
  method 3 x 3 s (under 10 s: for comparisons only), busy polling
  met    8 flows, queue 100KB: timeouts <= 0 (measured 0)
  met    8 flows, queue 100KB: bulk bit/s >= 4.19M (measured 122M)
  met    8 flows, queue 1MB: timeouts <= 0 (measured 0)
  met    8 flows, queue 1MB: bulk bit/s >= 4.19M (measured 68.5M)
```

```
$ bench/run overload/short
overload/short (38 s): multiples of the capacity of a 10 us inline handler
                                     steady calls/s  worst   ratio  offered  failed  unknown  not issued  server RSS growth  RSS retained  calls/dgram  resent  kernel drops  client cores   busy
  peak                                        87.5k  87.5k       -        -      0%       0%           0               418k          418k         3.66   2.22%             0             6  3.33%
  0.72x, 400 clients, timeout 100ms           62.5k  62.1k  0.714x    62.6k      0%       0%           0              1.36M         1.36M         1.28   2.37%             0             6    19%
  2.3x, 200 clients, timeout 3ms              65.3k  64.5k  0.746x     200k   67.3%   0.276%           0               868k          868k         2.03   2.11%             0             6  35.1%
  2.3x, 200 clients, timeout 100ms            80.3k  78.3k  0.917x     200k   59.7%  0.0226%           0               958k          958k         4.45   2.36%             0             6  26.9%
  5x, 10 clients, timeout 20ms                84.9k  81.4k   0.97x     435k   80.3%  0.0105%           0               414k          414k         4.33   2.11%             0             6  12.8%
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  met    0.72x, 400 clients, timeout 100ms: failed <= 0% (measured 0%)
  MISSED 2.3x, 200 clients, timeout 3ms / peak: steady calls/s >= 0.8x (measured 0.746x)
  met    2.3x, 200 clients, timeout 3ms: server RSS growth <= 537M (measured 868k)
  met    2.3x, 200 clients, timeout 3ms: RSS retained <= 67.1M (measured 868k)
  met    2.3x, 200 clients, timeout 3ms: unknown <= 1% (measured 0.276%)
  met    2.3x, 200 clients, timeout 100ms / peak: steady calls/s >= 0.8x (measured 0.917x)
  met    2.3x, 200 clients, timeout 100ms: server RSS growth <= 537M (measured 958k)
  met    2.3x, 200 clients, timeout 100ms: RSS retained <= 67.1M (measured 958k)
  met    2.3x, 200 clients, timeout 100ms: unknown <= 1% (measured 0.0226%)
  met    5x, 10 clients, timeout 20ms / peak: steady calls/s >= 0.8x (measured 0.97x)
  met    5x, 10 clients, timeout 20ms: server RSS growth <= 537M (measured 414k)
  met    5x, 10 clients, timeout 20ms: RSS retained <= 67.1M (measured 414k)
  met    5x, 10 clients, timeout 20ms: unknown <= 1% (measured 0.0105%)
```

```
$ bench/run failover/kill-pooled failover/pause-pooled failover/partition-pooled --rate 333000
failover/kill-pooled (35 s): two servers with 4 threads each, the first down for 0.5 s
                others' p99   worst  ratio  others' p99.9  others failed  recovery  SLO recovery  calls/dgram  resent  kernel drops  client cores   busy
  1.33M/s each        958us  1.02ms      -         1.75ms             0%    7.38ms         374ms         2.92   2.23%             0            16  73.2%
  method 3 x 10 s, busy polling
  met    1.33M/s each: others' p99 <= 1ms (measured 958us)
  met    1.33M/s each: others' p99.9 <= 3ms (measured 1.75ms)
  met    1.33M/s each: others failed <= 0.001% (measured 0%)
  met    1.33M/s each: recovery <= 100ms (measured 7.38ms)
failover/pause-pooled (35 s): two servers with 4 threads each, the first down for 0.5 s
                others' p99   worst  ratio  others' p99.9  others failed  recovery  SLO recovery  calls/dgram  resent  kernel drops  client cores  busy
  1.33M/s each       1.04ms  1.11ms      -         1.52ms             0%    1.28ms         279ms         2.95   2.24%             0            16   70%
  method 3 x 10 s, busy polling
  MISSED 1.33M/s each: others' p99 <= 1ms (measured 1.04ms)
  met    1.33M/s each: others' p99.9 <= 3ms (measured 1.52ms)
  met    1.33M/s each: others failed <= 0.001% (measured 0%)
  met    1.33M/s each: recovery <= 100ms (measured 1.28ms)
failover/partition-pooled (35 s): two servers with 4 threads each, the first down for 0.5 s
                others' p99  worst  ratio  others' p99.9  others failed  recovery  SLO recovery  calls/dgram  resent  kernel drops  client cores   busy
  1.33M/s each        926us  967us      -         1.46ms             0%    13.1ms         229ms         2.82   2.18%             0            16  72.7%
  method 3 x 10 s, busy polling
  met    1.33M/s each: others' p99 <= 1ms (measured 926us)
  met    1.33M/s each: others' p99.9 <= 3ms (measured 1.46ms)
  met    1.33M/s each: others failed <= 0.001% (measured 0%)
  met    1.33M/s each: recovery <= 100ms (measured 13.1ms)
```

```
$ bench/run recovery/short
recovery/short (67 s): failures of the calls issued from 100 ms after an incident
                        more failures after  worst  ratio  last failure  failed before  failed     p99  calls/dgram  resent  kernel drops  client cores   busy
  pause for 3000ms                       0%     0%      -        37.4ms             0%   42.9%     inf         1.04   4.68%         42.4k          1.99  15.5%
  spike for 400ms                        0%     0%    nan        13.5ms             0%   2.16%     inf         1.02   2.94%             0             2  28.4%
  path-10ms for 2000ms                   0%     0%    nan           0us             0%      0%  22.3ms         1.06   3.09%             0             1  29.5%
  method 3 x 4.4 s (under 10 s: for comparisons only), busy polling
  met    pause for 3000ms: more failures after <= 0.01% (measured 0%)
  met    spike for 400ms: more failures after <= 0.01% (measured 0%)
  met    path-10ms for 2000ms: more failures after <= 0.01% (measured 0%)
  met    path-10ms for 2000ms: failed <= 0.01% (measured 0%)
```

```
$ bench/run stream/4MB stream/1KB stream/64B --seconds 2 --rows '^1% loss: (stream|7 calls|1024 calls)'
stream/4MB (17 s): messages of 4194304 B
                    messages/s  worst  ratio  bulk bit/s
  1% loss: 7 calls         348    324      -       11.7G
  1% loss: stream          348    345     1x       11.7G
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
  met    1% loss: stream / 1% loss: 7 calls: messages/s >= 0.9x (measured 1x)
stream/1KB (15 s): messages of 1024 B
                       messages/s  worst  ratio  bulk bit/s
  1% loss: 1024 calls        718k   669k      -       5.88G
  1% loss: stream           1.11M   1.1M  1.54x       9.07G
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
stream/64B (15 s): messages of 64 B
                       messages/s  worst  ratio  bulk bit/s
  1% loss: 1024 calls       10.3M   9.9M      -       5.25G
  1% loss: stream           13.4M  9.62M  1.31x       6.87G
  method 3 x 2 s (under 10 s: for comparisons only), busy polling
```

```
$ bench/python_clients.py --seconds 2 --case blocking:1 --case asyncio:32
| Case | Client | Calls/s | Worst run | Ratio | p50, us | p99, us | Client CPU per call, us |
|---|---|---|---|---|---|---|---|
| blocking:1 | crpc | 59,532 | 55,652 | 5.0 | 16 | 36 | 34 |
| blocking:1 | grpcio | 11,994 | 11,736 | 1.0 | 77 | 177 | 58 |
| asyncio:32 | crpc | 115,524 | 101,777 | 5.4 | 274 | 384 | 17 |
| asyncio:32 | grpcio | 21,552 | 20,984 | 1.0 | 1,334 | 3,391 | 78 |
```

```
$ bench/run light/10k
light/10k (69 s): 10,000 calls/s from 10 busy-polling clients
                 server cores  worst   ratio  in the busiest 100 ms     p50     p99  p99.9  failed  calls/dgram  resent  kernel drops  client cores   busy
  crpc                  0.238  0.242       -                  0.267  59.9us   130us  233us      0%            1      0%             0             2  10.7%
  blocking echo         0.175  0.179  0.735x                  0.203  49.7us  96.3us  162us      0%            1      0%             0             2  8.85%
  method 3 x 10 s, no busy polling
  info   crpc / blocking echo: server cores <= 1.5x (measured 1.36x)
  met    crpc: in the busiest 100 ms <= 0.5 (measured 0.267)
```

```
$ bench/run sessions --seconds 3 --rows '^(1 session|100k)'
sessions/memory (57 s): growth of the server's peak RSS at 50,000 calls/s, with churn and late duplicates
                             server RSS growth  worst  ratio  B/session  calls/s     p50     p99  p99.9  failed  calls/dgram  resent  kernel drops  client cores   busy
  1 session                               332k   397k      -          -    50.1k  15.5us  63.5us  101us      0%         1.07  0.823%             0             1  39.7%
  100k on 600 connections                2.49M  3.51M  7.52x       21.6    49.9k    32us   128us  199us      0%            1  0.711%             0             6  18.4%
  100k on a connection each              57.9M  58.1M   175x        576    42.2k  30.9ms     inf    inf   15.8%            1   39.7%          334k             6  62.8%
  method 3 x 3 s (under 10 s: for comparisons only), busy polling
  met    100k on 600 connections: B/session <= 32 (measured 21.6)
  MISSED 100k on a connection each: B/session <= 512 (measured 576)
```

One run of `crpc-ledger cluster`, which `scripts/demo` starts, on plain loopback and without busy polling:

```
crpc-ledger: 4 servers and 16 clients on 32 CPUs; per server 160000 calls/s, 12525 sessions and 50 MB/s of chunks; faults: loss=0.01
calls       7038047 issued, 7038047 ok, 639837 calls/s
latency     p50 251.9 us, p99 761.9 us, p99.9 1.38 ms, max 4.06 ms (worst client)
datagrams   1.39 calls each, 2.45% of calls retransmitted
chunks      2267 MB verified of 2271 MB due
audit       clean: handler runs and balances equal the confirmed operations
```
