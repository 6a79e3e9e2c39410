# Which system calls and socket options to use

## Problem

The kernel's cost per datagram bounds both the calls per second of a server core and the unloaded round trip.
The question was how much of it an unprivileged process can avoid on plain datagram sockets.

## Method

The program is in the commits "Add the socket cost experiment" and "Count starved runs in the socket cost
experiment". It is a busy-polled echo over loopback that verifies each reply, in three shapes:

- `latency`: one 64 B datagram in flight, with the variant on both sides. The figure is the p50 round trip.
- `single`: 75 peers on three cores saturate one server core with 1,200 B datagrams. The figure is the
  server's time per datagram received and sent.
- `trains`: the same with GSO trains of 1 to 3 datagrams of up to 1,400 B. The figure is per train.

The reference is an `AF_INET` socket bound to 127.0.0.1, with `IP_PMTUDISC_DO`, `UDP_GRO`, `recvmmsg` of 32 and
`sendmmsg`. The machine is a 32-vCPU AMD EPYC virtual machine with Linux 7.3, under other load.

The first method failed. Over 7 to 9 rounds of 0.2 to 0.4 s per variant, the reference itself ranged from 10.4
to 13.4 us, far more than most effects. The second pairs each run of 20 to 40 ms with an adjacent run of the
reference, in alternating order, 31 times (41 for `latency`). That resolves about 100 ns. One series of the
`UdpTransport` comparisons was discarded and repeated: its threads were starved, with round trips of up to 32 ms.

## Each change by itself

All figures are nanoseconds. "Change" is the median paired difference with its quartiles; negative is faster.

| Variant | `latency` change | median / worst | `single` change | median / worst | `trains` change | median / worst |
|---|---|---|---|---|---|---|
| None, to show the noise | +30 (-125 to +100) | 12,148 / 13,290 | +29 (-317 to +116) | 6,098 / 7,015 | -13 (-102 to +36) | 6,682 / 7,519 |
| No `IP_PMTUDISC_DO` | +311 (+60 to +496) | 12,509 / 13,380 | +169 (+71 to +410) | 6,280 / 7,521 | +112 (+5 to +144) | 6,803 / 8,962 |
| `SO_TIMESTAMPNS` | +381 (+255 to +582) | 12,669 / 13,561 | +258 (+89 to +517) | 6,545 / 9,432 | +97 (+8 to +153) | 6,803 / 7,519 |
| `SO_RXQ_OVFL` | +231 (+80 to +520) | 12,249 / 13,540 | +42 (-115 to +296) | 6,252 / 7,658 | +27 (-75 to +73) | 6,690 / 7,571 |
| Bound to 0.0.0.0 | -80 (-220 to +100) | 11,888 / 13,300 | -67 (-237 to +93) | 6,190 / 7,682 | -6 (-113 to +72) | 6,638 / 8,131 |
| Dual-stack socket on `[::]` | +20 (-224 to +160) | 12,138 / 13,440 | +13 (-139 to +169) | 6,332 / 7,860 | +64 (-75 to +129) | 6,710 / 8,001 |
| `recvmmsg` of 4 | +41 (-176 to +245) | 12,148 / 13,420 | +280 (+138 to +413) | 6,554 / 7,228 | +260 (+170 to +336) | 6,914 / 7,914 |
| `recvmmsg` of 1 | -461 (-602 to -200) | 11,847 / 12,859 | +1,178 (+1,009 to +1,387) | 7,336 / 8,579 | +1,081 (+993 to +1,138) | 7,690 / 8,718 |
| `recvmsg` | -621 (-796 to -496) | 11,357 / 12,579 | +1,187 (+1,007 to +1,667) | 7,441 / 11,947 | +982 (+855 to +1,149) | 7,738 / 12,848 |
| `recvfrom` | -932 (-1,087 to -726) | 11,257 / 12,128 | +1,045 (+854 to +1,205) | 7,246 / 8,218 | +874 (+806 to +913) | 7,554 / 8,658 |
| `sendto` per datagram | -271 (-435 to -150) | 11,898 / 12,889 | +84 (-60 to +284) | 6,305 / 6,981 | +58 (-38 to +108) | 6,678 / 7,705 |
| `syscall()` instead of the libc wrapper | -69 (-180 to +55) | 12,278 / 13,010 | -8 (-182 to +305) | 6,177 / 7,025 | -41 (-98 to +18) | 6,658 / 7,582 |
| io_uring send | +581 (+446 to +736) | 12,960 / 13,991 | +324 (+184 to +572) | 6,593 / 8,132 | +267 (+177 to +358) | 7,012 / 8,002 |
| io_uring multishot receive | +3,145 (+2,808 to +3,496) | 15,533 / 17,216 | +263 (+71 to +506) | 6,527 / 9,352 | +322 (+267 to +394) | 6,953 / 8,077 |
| `UDP_SEGMENT` on single datagrams too | +1,141 (+816 to +1,277) | 13,290 / 14,411 | +406 (+228 to +571) | 6,575 / 8,856 | +93 (-21 to +189) | 6,717 / 7,820 |
| Socket registered in an epoll set | +601 (+420 to +772) | 12,548 / 13,861 | +269 (+90 to +663) | 6,475 / 7,977 | +338 (+294 to +444) | 7,009 / 8,003 |
| `SO_NO_CHECK` | +0 (-156 to +115) | 12,048 / 13,009 | -141 (-497 to +74) | 6,094 / 7,680 | n/a | n/a |
| Separate send socket | n/a | n/a | -100 (-358 to +27) | 6,017 / 7,277 | -61 (-163 to +31) | 6,609 / 7,937 |
| Connected send socket per peer | n/a | n/a | -338 (-535 to -124) | 5,812 / 6,612 | -297 (-370 to -244) | 6,383 / 7,145 |

## Roofline

In `single`, receiving costs about 0.9 us and sending 5.3 us; in `trains`, 1.1 us and 5.9 us. On loopback the
sender also runs the receiver's IP and UDP input. So one core echoes about 150,000 trains per second. A further
datagram in a train costs about 0.7 us, against 6 us for a train of its own.

The profile is flat: the largest kernel function has 3% of the samples. The kernel runs with the Safe RET
mitigation, which probably makes the cost follow the number of function calls. No option removes more than 6% at
saturation. The remaining gain is in sending fewer, fuller trains, which is the protocol's job.

## Decision

One unconnected socket, with these choices:

- **`IP_PMTUDISC_DO`** saves 2 to 3%. The protocol must not fragment anyway.
- **`recvmmsg` under load, `recvmsg` while messages arrive singly.** `recvmmsg` tries to read a second message
  before it returns the first. `recvmsg` alone gains 621 ns per round trip and loses 1,187 ns per datagram at
  saturation, so it is used only after a busy period of exactly one message.
- **`sendto` for a batch of one datagram** gains 271 ns per round trip.
- **Timestamps** cost 100 to 260 ns per message and stay: congestion control needs them to separate socket
  queueing from fabric delay. They and GRO rule out `recvfrom`. With timestamps on, `SO_RXQ_OVFL` adds nothing
  (-14 ns), at least until the first drop adds its control message.
- **A dual-stack client socket** costs nothing measurable. IPv4 destinations are passed as `sockaddr_in`.

Rejected:

- **Connected send sockets** gain 4 to 6%. They need a descriptor per peer, and their replies have another source
  port, which a stateful firewall or NAT drops. Sharing the port needs `SO_REUSEPORT`; a busy port would then no
  longer be an error, and each connected socket would take its peer's datagrams out of the batch.
- **A separate send socket** gains 1 to 2%, within the noise, and has the same source port problem.
- **io_uring** (single issuer, deferred task work, a ring of provided buffers) is slower in every shape.
- **`SO_NO_CHECK`** gains about 2% at most and excludes GSO.

The resulting `UdpTransport`, measured the same way:

| Comparison | `latency` | `single` | `trains` |
|---|---|---|---|
| Only `recvmmsg` and `sendmmsg`, against the reference | +561 | +89 | not measured |
| With `recvmsg` and `sendto`, against the reference | -230 | +130 | +192 |
| The same behind loss-only fault injection | -141 | +170 | +178 |
| With `recvmsg` and `sendto`, against a `recvfrom` and `sendto` echo | +941 | not measured | not measured |

## One call against the echo

One call takes 2.8 us more than the echo. Cycle counters from the receive's return to the send's entry gave 0.8 us in the
server and 1.3 us in the client, with the load generator and the probes themselves. No step took over 0.25 us. The rest is
the kernel's: control messages, and a client socket that is not connected. Variants that took turns of 1.6 ms, in four runs:

| Change | Round trip, ns | Kept |
|---|---|---|
| No clock readings to convert a timestamp | -120 to -210 | Yes, if the socket was empty within the last microsecond and the timestamp agrees |
| `syscall()` instead of the libc wrappers | -90 to +70 | No |
| As a bound: the control messages are not copied | -10 to -60 | |

Together they would not reach the target of 2 us.

## Wrong guesses and failures

- An earlier two-run trial credited `IP_PMTUDISC_DO` with 9 to 16% and suggested a second socket. Paired runs
  confirm neither.
- `UDP_SEGMENT` on every datagram was meant to replace a slab allocation with a page fragment. It is slower.
- An epoll set is not free even if nobody waits on it. It costs the socket's owner about 320 ns per send.
- One `trains` run stopped on a reply that failed verification. The program did not check the source then, and other
  processes were using loopback, so a stray datagram is the likely but unconfirmed cause. It did not recur in
  the 1,240 runs of the final series.
