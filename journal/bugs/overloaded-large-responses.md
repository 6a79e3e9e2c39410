# Dozens of clients that overload a link with 4 MB responses lose goodput (open)

**Found by** a model tester, on real processes. It is a regression.

**Symptom.** A few dozen clients overload 1 Gbit/s with 4 MB responses. Finished transfers filled 55 to 63% of the link, against 82 to 84% at 5dc1139, in three alternating runs.
Later single runs showed a gap only with short timeouts: at 200 ms, 48 and 64 clients got 66 and 62%, against 81 and 75%. At 500 ms or 1 s, this version was level or ahead.
In virtual time, with a timeout of 150 ms, 80 clients get 49 to 64% on six seeds, and 4 clients with the same load 86 to 89%.

**Cause.** Not traced or bisected. It is probably that [a late connection's limit ends too early](limits-of-late-connections.md#it-ends-too-early): each of those clients calls less than once in four timeouts,
and 48 clients in closed loops keep over 80%.

**No fix was tried yet.**

**Test.** `DozensOfClientsWithOverloaded4MegabyteResponsesKeepTheLinkUseful`, an expected failure.
