# A new server's credit limit applied to a transfer on the old server

**Found by** a model tester, on the wire. The release has it too.

**Symptom.** During a request of 4 MB to a server with `max_credits_per_session` of 16, `set_addresses` named a server with the default. The old one then got up to 345 unacknowledged fragments.

**Cause.** The limits belong to the name, and each WELCOME replaced them.

**Fix.** The lowest limits of the name's connections apply. The script now counts 9 fragments. A limit per connection was rejected: the new server's 32 slots would leave that transfer no shared credit.

**Cost.** The new server's higher limits apply only once the old connection has closed.

**Test.** `HeldResourcesTest.CreditLimitOfAReplacedServerLastsAsLongAsItsConnection`.
