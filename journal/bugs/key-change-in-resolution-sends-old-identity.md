# A call ran with the old identity if the keys changed in the resolution of a hung call

**Found by** a model tester (`key-change-in-resolution-sends-old-identity`).

**Symptom.** An `on_resolution` callback, run after `give_up_timeout`, changed the keys and submitted a call to another server. That call ran as the old identity.

**Cause.** A key change takes effect between the steps of a poll. The pool checked for one only after expired calls and closed connections, but a connection's timers run callbacks too: for hung calls,
repeatable calls and responses that cannot be allocated. The next batch left before the check. A cancellation or a change of addresses was missed likewise.

**Fix.** The context counts callbacks. A connection whose timers have run one sends its batch in the next poll, and the pool checks before any other connection sends.

**Cost.** One increment per callback.

**Test.** `IdentityChangeTest.KeyChangeInTheResolutionOfAHungCallAppliesToOtherConnections`. It must keep the client busy, or the two connections are due in different polls.
