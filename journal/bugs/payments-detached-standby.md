# Payments: a standby that missed confirmed transfers was promoted

**Found by** a model tester.

**How it showed.** The standby was paused. As the README said, the primary restarted without `--replicate-to` and the standby's journal was
deleted. The standby resumed and was promoted without a confirmed debit, and the balances summed to +700.

**Cause.** `has_caught_up_` was never cleared, and nothing recorded that the primary had continued alone.

**Fix.** A standby that is cut off cannot tell a dead primary from one that continued, so somebody must tell it. Three parties now do:

- The operator. A journal that was deleted, replaced or resized takes no entry, so no `PROMOTION` either. The README's procedure now
  starts with that step.
- The primary. It writes `STANDBY_CHANGE` before it serves, and sends that entry's position to its former standbys four times a second.
- The gateway. It knows the journal's length from each successful answer, and `promote` passes that length to the standby.

Rejected by reasoning: a lease, which forbids a promotion a few seconds after the primary's death, when operators need it.
A gateway that restarted has [its own entry](payments-restarted-gateway.md).

**Cost.** `promote` needs a running gateway before it promotes. Each journal write has two more `stat` calls.

**Tests.** `PaymentsRoleTest.StandbyWithADeletedJournalIsNotPromoted`, the three `PaymentsRoleTest.*FromBeingPromoted`, and
`test_standby_that_was_paused_while_its_primary_continued_is_not_promoted` in payments_test.py.
