# Open: a balanced session failed two calls as `redirected` after an outage

**Found by** `crpc-simulate --routing --seed 407864523`, at 0c496dbc. ba855cdc fails that seed too. Seed 408169377 has the same symptom.

**Symptom.** A balanced, retrying session had been idle for 35 s since the last fault. Its next two calls, each submitted as the previous one ended, both failed as `redirected` to the current primary.
Neither ran, so no outcome was false.

**Probable cause,** from the trace's times and from reading. The outage had emptied the retry budget, so each call had one attempt. The first call's redirect is applied by a posted task, which the second call
would then precede. Neither step was confirmed, and no fix was tried.

**Test.** `BalancedSessionFollowsARedirectAfterAnOutage` replays the seed, as an expected failure.
