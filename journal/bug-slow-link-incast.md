# An incast on a slow link times calls out

**Found by** a model tester. 300 senders with 8 calls each and a timeout of 100 ms, behind a 64 KB queue at 250 Mbit/s and 1% loss, had 31 to 86
timeouts in 3 s, although all outstanding calls need only 23 ms of the link.

**Cause.** In virtual time, the first windows overflow the queue for about 0.3 s, and 40 to 140 calls time out. Later clusters of 100 to 300 drops fail no
call there, but do on real sockets. With 1,000 senders, whose calls need 77 ms, 36% fail.

**Status.** Open. The 53% goodput of `incast/64k-10g` does not show in virtual time, which reaches 98.6%.

**Test.** `KnownIssue.IncastOnASlowLinkTimesNoCallOut`.
