# Packet protection

## Problem

Every datagram is encrypted and authenticated. Receiving one datagram and sending one costs about 6 us in
the kernel, so a budget of 5% leaves 300 ns for opening one and sealing one. A server may hold 100,000
connections at 512 B each, but an expanded AES-GCM key takes 1,008 B and a connection has two. A client
process may hold 5,000 endpoints with one connection each.

All times are nanoseconds on one vCPU of a shared AMD EPYC virtual machine (VAES, 1 MiB L2), built with
g++ 12. The same loop alternates between two speeds about 1.6x apart, presumably with the load on the
other hardware thread, so compare within one table only.

## AES-GCM library

Sealing with a 16 B header and one key. Median (worst) of five runs, one library after another.

| Library | Key expansion | 96 B | 500 B | 1,440 B |
|---|---|---|---|---|
| **intel-ipsec-mb 1.3, VAES** | 178 (179) | 60 (61) | 94 (96) | 193 (194) |
| intel-ipsec-mb 1.3, AVX2 without VAES | 98 (100) | 47 (53) | 165 (219) | 433 (673) |
| libgcrypt 1.10 | 113 (114) | 121 (122) | 282 (285) | 415 (488) |
| Nettle 3.8 | 114 (140) | 131 (136) | 389 (460) | 1,071 (1,080) |
| **OpenSSL 3.0, reused context** | 220 (221) | 301 (323) | 365 (438) | 540 (548) |
| libsodium 1.0.18 (AES-256 only) | 27 (28) | 281 (292) | 618 (625) | 1,244 (1,324) |

Only intel-ipsec-mb meets the budget at 500 B. It does use VAES on this AMD processor: `dladdr` on the function
that it selects gives `aes_gcm_enc_128_vaes_avx512`. Its manager object takes 200,744 B, which would be 1 GB
for 5,000 endpoints. The GCM functions are stateless, so a process has one manager. The first version
copied three function pointers and freed it, which version 3 of the library forbids by hiding its members.

Where intel-ipsec-mb does not exist, OpenSSL is used, since HMAC and HKDF need it anyway. libgcrypt is faster
here, but the fallback matters on Arm, where nothing was timed.

## Cache of expanded keys

The first version (commit 551d219) held 8,192 keys, or 8 MiB, with FIFO eviction, on the guess that a hit is
always much cheaper than an expansion. The table gives the time per 500 B packet when a uniformly random
connection opens one packet and seals one, with a fence after each. Median (worst) of seven interleaved runs.
"1 in 32" means that a full cache evicts on one miss in 32, and that other misses expand into one reused entry.

| Connections | 75 | 600 | 5,000 | 20,000 | 100,000 |
|---|---|---|---|---|---|
| No cache | 226 (315) | 303 (313) | 272 (338) | 256 (331) | 349 (407) |
| Unbounded (2 KiB per connection) | 86 (137) | 143 (144) | 329 (424) | 491 (597) | 729 (819) |
| 8,192 keys, FIFO | 89 (137) | 142 (144) | 388 (539) | 333 (457) | 450 (491) |
| 8,192 keys, 1 in 32 | 88 (137) | 143 (146) | 291 (458) | 342 (391) | 384 (460) |
| 10,000 keys, 1 in 32 | 88 (137) | 141 (147) | 326 (458) | 343 (408) | 400 (459) |
| 10,000 keys, 1 in 32, one array | 89 (136) | 138 (143) | 274 (391) | 328 (385) | 385 (454) |
| 10,000 keys, 1 in 32, prefetch | 92 (152) | 153 (158) | 244 (315) | 335 (361) | 381 (446) |
| **2,048 keys, 1 in 32** | 87 (136) | 141 (143) | 270 (359) | 290 (352) | 366 (430) |

The guess was wrong. A hit saves about 150 ns only while the entries roughly fit the L2 cache. From 5,000
connections on, no cache at all is faster than a cache that never misses. FIFO writes 1 KiB of cold memory on
each miss; evicting rarely gains 66 ns by itself at 100,000 connections.

Chosen: 2,048 keys, which covers 600 clients and 400 servers in about 2 MiB, or 21 B per connection at 100,000.
Entries are allocated one at a time, so an endpoint with one connection pays 2 KiB. One array gains nothing at
75 and 600 connections, and prefetching the entry costs up to 12 ns there.

A connection stores its 16 B keys and an index for each. A lookup compares the key with the entry's first
round key, which the cipher loads anyway. That needs no hash table, back pointer or generation number, and a
stale index cannot select a wrong key.

## Nonce store

Writing the nonce as an 8 B and a 4 B store defeats store forwarding to the cipher's vector load. Best / median
/ worst of 25 alternating runs of `seal_packet`:

| | 96 B | 500 B | 1,440 B |
|---|---|---|---|
| Two scalar stores | 78 / 89 / 102 | 104 / 116 / 139 | 163 / 212 / 245 |
| **One vector store** | 54 / 86 / 98 | 70 / 117 / 140 | 125 / 206 / 248 |

It gains 24 to 38 ns in the best runs and nothing measurable in the median.

## Handshake

Median (worst) of five runs.

| Operation | New context per call | Reused context |
|---|---|---|
| HMAC-SHA256 of 96 B | 1,771 (1,952) | 329 (343) |
| Both traffic keys | 4,708 (5,036), `EVP_KDF` | 378 (380) |

`EVP_KDF` runs once per cluster key. Both traffic keys fit the first block of HKDF-Expand, which is a single
HMAC under a precomputed key. The two tags and the keys of a handshake cost about 1 us together.

The reused context was first restarted with a null key. OpenSSL 3.0.0 to 3.0.2 report success for that without
restarting, so only a server's first handshake worked. Passing the key each time raises the derivation from 367 to
728 ns (medians of 25 alternating runs), or about 1 us per handshake.

## Key updates

RFC 9001, section 6.6, allows 2^23 packets per AES-GCM key. One connection was seen to send 340 million. The key now
depends on the phase `packet_number >> 22`. Only the chosen option was built.

| Option | Assessment |
|---|---|
| A new handshake | Transmitted calls cannot move to another connection, so each update would drain one |
| A key phase bit and a chain of keys, as in QUIC | Needs signalling, and the previous and next keys. Its forward secrecy is void here, since the cluster key yields every key |
| Derive from the packet number, keep the key only in the cache | Adds no state, but beyond 1,024 connections every packet of an old connection would pay a derivation |
| Derive from the packet number, keep the current key per direction in the connection | 80 B per connection instead of 40. `bench/run sessions` gave 535 B per connection against the target of 512 |
| **The same, with derived keys in a table of the protector** | 40 B; only a connection past 2^22 packets has an entry. One run still gave 547 B, because retained answers vary more than that. With an answer index that starts at one element instead of four (80 B less), the median of three is 507 B and the worst 525 |

The derivation is one block of the traffic key's own keystream under a reserved nonce, so that key is used with one
algorithm only. A packet of another phase is opened under a scratch key. Only an authentic one of a later phase
changes the connection or the cache.

Opening 500 B takes 90 ns, and 436 ns with a forged packet number (medians of 25). Sealing plus opening, alternating
301 times within one process, median of five processes:

| | 96 B | 500 B | 1,440 B |
|---|---|---|---|
| Before | 132 | 191 | 374 |
| With key updates | 136 | 195 | 379 |

## Other uses of intel-ipsec-mb

A seal costs about 45 ns plus 0.1 ns per byte. Median of 21 alternating runs, and of three processes:

| Variant | 100 B | 300 B | 700 B | 1,100 B | 1,440 B |
|---|---|---|---|---|---|
| **1.3, VAES, 16 B of associated data** | 58 | 77 | 111 | 158 | 187 |
| 12 B of associated data | 56 | 75 | 110 | 160 | 188 |
| No associated data | 49 | 70 | 105 | 152 | 180 |
| Buffers aligned to 64 B | 58 | 77 | 112 | 159 | 186 |
| In place | 58 | 76 | 111 | 161 | 192 |
| AVX2 without VAES | 97 | 178 | 359 | 530 | 668 |
| 3.0.1, VAES, 16 B of associated data (other processes) | 40 | 67 | 105 | 149 | 182 |

Alignment and sealing in place gain nothing. Leaving the header unauthenticated would gain 6 to 9 ns per packet,
or about 3 ns per call of `fleet`, which does not justify it. Version 3 gains 18 ns on small packets with no change
to crpc.

## Result

Before key updates: `build/release/bin/crypto_benchmark`, and the same program built with clang 14 and `-DCRPC_USE_IPSEC_MB=OFF`.
Best / median / worst of 25 alternating runs, per sealed packet.

| Payload | Keys in use | intel-ipsec-mb | OpenSSL | Insecure (CRC32C) |
|---|---|---|---|---|
| 96 B | 1 | 54 / 86 / 98 | 260 / 429 / 507 | 77 / 89 / 100 |
| 500 B | 1 | 70 / 117 / 140 | 358 / 643 / 772 | 105 / 118 / 146 |
| 1,440 B | 1 | 125 / 206 / 248 | 547 / 1,016 / 1,203 | 126 / 145 / 182 |
| 500 B | 1,200 | 80 / 129 / 158 | 403 / 792 / 1,180 | |
| 500 B | 10,000 | 224 / 399 / 561 | 631 / 1,251 / 1,570 | |
| 500 B | 200,000 | 359 / 472 / 519 | 780 / 1,247 / 1,656 | |

Taking an open to cost as much as a seal, the 300 ns budget holds for 500 B datagrams whose keys are cached.
It is missed for two full datagrams (about 410 ns), beyond the cache (800 to 950 ns) and with OpenSSL. ISA-L's
CRC32C over three short ranges is no faster than AES-GCM up to 500 B, so a comparison of secure with insecure
mode understates the time spent in the cipher.
