# Small calls waited for a transfer of a higher priority

**Found by** a model tester, on a 1 Gbit/s link without faults. A method answered calls of 64 B, and 8% of its calls with 2 KB. Beside requests of 4 MB with
`Priority::kHigh`, the p99 of the 64 B calls was 33 ms, the duration of one request, instead of 0.56 ms.

**Cause.** After a short large response, the client pushes the method's small requests, so that they can carry an allowance. They were then
ranked as transfers, below every transfer of a higher priority. Only an answer to one of them could clear the prediction.

**Fix.** Each bulk batch starts with the pushed requests that fit an entry and have a lower priority than the first transfer that can move. They
carry no allowance, so a large response still waits for its priority. This also covers their retransmissions.

**Rejected.** Deciding at submission misses a transfer that starts before the small request has left. A top rank with the allowance
would let responses of up to 66 KiB overtake a higher priority.

**Test.** `SmallCallPriority.DoesNotAwaitATransferAfterALargeResponseOfItsMethod`. The p99 in the tester's script is 0.6 ms.

**Cost.** Beside a transfer of a higher priority, a short large response takes one more round trip. While a connection has transfers of several priorities,
each bulk batch visits all of them.
