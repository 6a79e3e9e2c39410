# A balanced session failed two calls as `redirected` after an outage

**Found by** `crpc-simulate --routing --seed 407864523`, at 0c496dbc. ba855cdc fails that seed too. Seed 408169377 has the same symptom.

**Symptom.** A balanced, retrying session had been idle for 35 s since the last fault. Its next two calls, each submitted as the previous one ended, both failed as `redirected` to the current primary.
Neither ran, so no outcome was false.

**Cause.** A posted task applies a redirect. A call without a further attempt completed before that task, so a call that its callback submitted went to the old server again. In these seeds the outage had
probably emptied the retry budget.

**Fix.** A redirected call completes in a task that follows the one that applies its redirect.

**Cost.** Such a call completes one poll later.

**Tests.** `RedirectTest.CallFromTheCallbackOfAnExhaustedCallFollowsItsRedirect` shows the order. `BalancedSessionFollowsARedirectAfterAnOutage` replays both seeds.
