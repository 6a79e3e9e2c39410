# The pull limit counts what the socket must hold

All pulls of an endpoint had to fit three quarters of its receive buffer, so an endpoint received at most one buffer per round trip. A model tester measured 52 MB/s at 2 ms with the kernel's default of 212,992 bytes, against 373 MB/s with 4 MiB.

On a long path most pulled bytes are in the network. By Little's law the socket holds the fraction of a round trip that they wait there. A pull is now charged that fraction, with 250 us added for a stall of the thread.
Paths of up to 250 us are unchanged. A slow server is charged little, so the separate half of the limit for slow connections is deleted, with its list, its three constants and the search for the fastest connection.

Virtual time, 1% loss, a round trip of 2 ms, in MB/s. No variant overflowed the socket.

| Buffer and margin | One server, 1 MB | 8 servers | 100 servers, 65 KB | 20 servers, a client thread that can handle 95 MB/s |
|---|---|---|---|---|
| Default buffer, before | 55 | 40 | 41 | |
| A margin of 1 ms, without the wait in the socket | 85 | 95 | 97 | |
| 500 us | 175 | 160 | 173 | |
| 250 us | 345 | 345 | 337 | |
| **250 us and the wait in the socket** | **315** | **325** | **321** | **75** |
| 4 MB buffer, before and after | 515 | 670 | 622 to 629 | 95 |

**Cost.** A client thread that stalls for longer than the margin, while it pulls at the limit on a long path, now loses datagrams in a small buffer. Loss recovery repeats them.
