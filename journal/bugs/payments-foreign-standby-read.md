# Payments: a deposed primary answered a read through another primary's standby

**Found by** a model tester.

**How it showed.** A was paused while its standby B was promoted and, after a second failover, became the standby of C. When A resumed, it answered a stale total.

**Cause.** A read needed only a standby with enough entries at that address, of any epoch and any primary.

**Fix.** The standby's answer must pass [the comparison of journals](payments-longer-standby.md), and name this process as the writer of its stream.

**Cost.** Reads are refused after a standby's restart until its stream is open again, as writes are.

**Test.** `PaymentsRoleTest.DeposedPrimaryAnswersNoReadThroughTheStandbyOfAnother`.
