# Payments: after a refused upgrade, the first release counted a copied entry twice

**Found by** a model tester.

**How it showed.** An upgrade with both flags copied a misrouted credit, and then stopped at two debits with one key. The operator returned to 5f3382d, and restored the only journal that it
rejected. The totals summed to 900.

**Cause.** The copy was a plain entry of the first release's format, and that release also counts the original.

**Fix.** A copy has `is_imported`. 5f3382d does not start on a journal with an unknown field, as after any other entry of this version. The upgrade procedure now begins with a backup of every journal.

**Cost.** A return to 5f3382d needs the backup of each journal that got a copy. The tester's script expects that release to start, so its verdict was adapted: each total that it reports must be the earlier one.

**Test.** `PaymentsUpgradeTest.FirstReleaseCannotReadAnImportedEntry`.

**Rejected.** A pass that looks for conflicts before it copies: the comparison must follow the copy and can fail too, and the operator can give up at any time.
