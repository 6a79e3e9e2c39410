# Figures of protocol 3

The release, 5dc1139, against bd13ee8. **The unreplicated server is unchanged. A replicated shard and `dead-backend` miss their targets.**

## Method

Release builds on a virtual machine with 32 vCPUs of an AMD EPYC (family 25) and Linux 6.18, on loopback, encrypted. Each commit ran its own `bench/run --runs 1`,
three times in alternation. A cell is the median, with the worst run in parentheses. All cases but `dead-backend` busy-poll.

## The balance load

`server/full` and `replicated/full`, runs of 10 s on 12 threads. A failed call has infinite latency.

| Server | Offered | Calls/s | p50, ms | p99, ms | p99.9, ms | Failed | Backup cores | SLO |
|---|---|---|---|---|---|---|---|---|
| Release | 5M | 5M (5M) | 0.60 (0.65) | 1.26 (1.41) | 1.77 (2.62) | 0 (0) | | missed |
| Release | 2M | 2M (2M) | 0.43 (0.44) | 0.84 (0.89) | 1.16 (1.70) | 0 (0) | | met |
| Unreplicated | 5M | 5M (5M) | 0.60 (0.66) | 1.21 (1.38) | 1.79 (2.05) | 0 (0) | | missed |
| Replicated | 5M | 3.82M (3.80M) | 310 (327) | infinite | infinite | 22% (23%) | 1.11 (1.13) | missed |
| Replicated | 2M | 2M (2M) | 1.25 (1.44) | 33 (89) | 132 (512) | 0 (0.0008%) | 0.88 (0.93) | missed |

The target of 1.5 times the release's p99 and p99.9 is missed at both rates. The best replicated run at 2M had 1.95 and 2.75 ms; the cause of the other two is unknown.
One core per backup is met at 2M and missed at 5M. At 5M the 13 generator threads were 99% busy too, so these runs do not identify the bottleneck;
[earlier ones](replicated-data-path.md) found the log thread saturated.

## A dead backend

`dead-backend --seconds 2`. The healthy backend's p99 rises from 0.27 (0.30) to 17 (26) ms, by a factor of 63 (110), and 3,225 (3,655) of its 180,000 measured calls fail.
Both targets, a factor of 2 and no failure, are missed in every run. The cause was not investigated.

## Congestion, admission and recovery

`{isolation,incast,recovery,overload}/short` and `loss/switched --seconds 2`, four at a time on 8 vCPUs each. The release has no rows with many callers.

| Figure | Release | bd13ee8 | Target |
|---|---|---|---|
| p99 increase beside 1 sender of requests, us | 184 (199) | 181 (201) | 500: both meet it |
| Beside 8 on the calls' connections | 729 (765) | 652 (708) | both miss it |
| Beside 8 senders of responses | 257 (290) | 266 (299) | both meet it |
| 100 callers beside 3 senders of responses | | 526 (633) | missed |
| 600 callers beside 8 senders of requests | | 730 (777) | missed |
| Transfers' lowest share of the spare rate | 94% | 92% | 70%: met |
| Incast goodput, 1 thread | 94% (93%) | 95% (92%) | 90%: met |
| The same, 12 threads | 95% (94%) | 95% (95%) | met |
| Incast queue drops, 1 thread | 1.0% (1.0%) | 1.1% (1.2%) | 2%: met, without timeouts |
| The same, 12 threads | 0.67% (0.70%) | 0.55% (0.91%) | met, without timeouts |
| Failures at 0.72x capacity | 0 (0) | 0 (0) | met |
| Goodput at 2.3x, timeout 3 ms | 76% (67%) | 74% (73%) | 80%: both miss it |
| At 2.3x, 100 ms | 96% (89%) | 93% (88%) | met |
| At 5x, 20 ms | 101% (98%) | 97% (94%) | met |
| Highest share of `unknown` in overload | 0.37% | 0.45% | 1%: met |
| Additional failures after a pause, a spike or a longer path | 0 (0) | 0 (0) | met |
| Failures in the whole run with the spike | 2.5% (2.5%) | 3.5% (3.8%) | none |

Both commits keep 80% of their rate at 1% loss in every run.

| Shape | Release: rate kept | Loss-free calls/s | bd13ee8: rate kept | Loss-free calls/s |
|---|---|---|---|---|
| 1 x 1 | 100% (99%) | 58.6k (52.7k) | 100% (87%) | 65.1k (62.2k) |
| 4 x 32 | 100% (92%) | 3.28M (3.16M) | 100% (99%) | 3.00M (2.89M) |
| 7 x 1,024 | 101% (97%) | 13.5M (13.3M) | 99% (95%) | 10.5M (9.95M) |
| 5,000 x 1 | 97% (97%) | 99.7k (97.1k) | 105% (97%) | 73.8k (62.1k) |
| 75 x 64 | 89% (88%) | 1.40M (1.19M) | 95% (94%) | 1.49M (1.21M) |

The loss-free medians of 4 x 32, 7 x 1,024 and 5,000 x 1 are 9%, 22% and 26% below the release, which misses the tolerance of 5%. In each, one run of three matched the release.

## On an oversubscribed host

A first comparison, with d5c17e8, ran while 5 to 9 vCPUs on average waited for the host. Its p99 was infinite in nearly every run, so it gives no latency figure. It is the only one with 3M calls/s.

| Calls/s at an offered | 5M | 3M | 2M |
|---|---|---|---|
| Release | 2.09M (1.56M) | 2.67M (1.90M) | 1.99M (1.96M) |
| Unreplicated | 1.66M (1.27M) | 2.55M (2.04M) | 1.98M (1.96M) |
| Replicated | 0.38M (0.13M) | 0.66M (0.27M) | 0.86M (0.17M) |

| Runs of 2 s | Release | d5c17e8 | No regression |
|---|---|---|---|
| `dense/4x32`, calls/s | 2.71M (2.68M) | 2.25M (2.21M) | missed |
| The same at 1% loss | 2.42M (2.29M) | 2.39M (2.29M) | met |
| `latency/1x1`, p50 in us | 20.0 (20.2) | 17.7 (19.2) | met |

`dead-backend` missed its factor of 2 in two runs of three there, and had 334 (4,618) failures. The Go client was not measured.
