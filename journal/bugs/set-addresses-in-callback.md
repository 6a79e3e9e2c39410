# A call after `set_addresses` in a timeout callback ran on the removed server

**Found by** a model tester, and by reading. A timeout callback called `set_addresses({standby})` and submitted a debit, which ran on the old primary in 50 of 50 trials.

**Cause.** A poll applies changed names first, and then lets each connection expire its calls and transmit. The callback ran between these steps.

**Fix.** If a name has changed when such callbacks return, the poll transmits nothing more. The next poll, which is due at once, moves the calls first. Moving them on the spot could
destroy connections that the poll still refers to.

**Cost.** One atomic load after timeout callbacks, and one poll of delay for other connections after a change.

**Test.** `VerificationTest.CallAfterSetAddressesInATimeoutCallbackGoesToTheNewAddress`.
