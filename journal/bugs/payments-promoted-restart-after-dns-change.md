# Payments: a promoted process restarted as a standby after a DNS change

**Found by** a model tester.

**How it showed.** A standby with `--standby-of HOST:PORT` was promoted, and `HOST` then got another address. After a restart with unchanged flags the
process redirected every call, and `promote` failed. 5f3382d stayed the primary.

**Cause.** `Shard::assume_role` compared the `PROMOTION`'s `peer_address` with the resolved flag, to tell whether the flags had changed.

**Fix.** The comparison is gone. A process's own promotion holds unless it was forced, which the empty `peer_address` shows. The process polls the
flag's address, and becomes a standby if that one has a higher epoch.

**Cost.** A process on a backup with its own promotion now waits for that poll, whichever primary `--standby-of` names. The known issue of such a
backup, cut off from its primary and called by a gateway with an outdated address, so applies to any `--standby-of`.

**Tests.** `PaymentsRoleTest.PromotedStandbyStaysThePrimaryWhenStandbyOfResolvesToAnotherAddress`.
`BackupWithItsOwnOlderPromotionBecomesTheStandbyOfAThirdProcess` covers the case that the comparison decided before.
