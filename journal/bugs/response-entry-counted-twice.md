# An empty server refused every large request of a method

**Found by** the simulator: seeds 890003673, 890004441, 890082093, 890108478, 890119259, 890132900 and 890136833, among 138,074.

**Symptom.** After one response within about 400 bytes of what the server can hold, each later call of that method with a large request ended as `server_overloaded`, on an empty server and for ever.
It takes a `max_server_memory_bytes` close to `max_message_bytes`, so the defaults cannot show it.

**Cause.** A regression of [the check on a nearly empty server](nearly-empty-discards-response.md). It adds room for the response's `SideEntry`, but a large request already has that entry.
The estimate then fitted an empty server and never fitted in fact, and only a call that runs lowers it.

**Wrong guess.** The error message names large messages in progress, so the changes to transfer admission were suspected first. The seeds' requests were too short to reach that code.

**Fix.** The check that follows a large request does not count the entry again.

**Cost.** None on the path of small calls; not measured.

**Test.** `WorkerResponseAdmissionTest.NoResponseSizeMakesAnEmptyServerRefuseLargeRequests`. The seeds pass.
