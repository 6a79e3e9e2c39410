# Payments: with a wildcard address, a standby on a backup became a second primary

**Found by** a model tester.

**How it showed.** Two machines listened on `0.0.0.0:7401`. The standby started on a copy of a forced primary's journal, and answered stale totals.

**Cause.** The journal named its owner by the listen address, which was equal. And a forced `PROMOTION`, which names no peer, matched every `--standby-of`.

**Fix.** The host name replaces a wildcard address. A forced promotion never overrides `--standby-of`, because the two flags exclude each other.
The second part alone covers this case if the host names are equal too.

**Cost.** A primary on a wildcard address whose host name changes needs `--force-primary` once.

**Tests.** `PaymentsRoleTest.ForcedPromotionDoesNotOverrideStandbyOf`, and `test_journal_names_the_host_of_a_wildcard_address` in payments_test.py.
