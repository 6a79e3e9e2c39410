# Security events

## Problem

A model tester configured `allowed_identities` as a new user would, and called with the wrong identity and with a wrong key. The server
refused both and counted them, but neither its log nor a callback said who had tried what. A payments audit needs that. Anyone who can reach the
port can cause the second kind of event, so reporting each one would let a stranger fill the disk.

## Decision

Every reply with `permission_denied` is an event. The hook is where a reply is recorded and not in the identity check, so it covers interceptors,
workers and deferred handlers, and programs that already refuse calls that way. A deferred reply is reported also if its connection has ended;
otherwise a caller could avoid the report by closing at once. A duplicate request gets the recorded answer, and causes no second event. A
successful call passes no new code, except for one comparison per deferred reply.

| Rate limit | Result |
|---|---|
| One token bucket, with the count on the next event | Not built. A flood of forged handshakes hides the one denied call that matters, and the count of a burst's tail is never reported. |
| A bucket per source address | Not built. Forged addresses make its memory and its output unbounded. |
| **The first event of each source at once, and the latest with a count after 10 s; 16 sources per kind, and one entry for the rest** | At most 66 lines per socket in 10 s. In the tests, 1,000 denied calls under loss and duplication give two events that sum to 1,000, and 200 forged addresses give 17 and hide no denied call. |

The state is per socket, which one thread holds at a time, so a flood takes no lock. One limit for the whole server would be easier to state, but
would make the threads contend exactly when they are attacked.

A client that lists an unknown key before an accepted one causes no event, because that is a normal step of a rotation. Neither do datagrams that
are no well-formed HELLO, so a port scan writes nothing.

## Key files

A key file that any user can write lets any user add an identity, so loading it fails. A file that others can only read, or that its group can
write, still loads: container platforms mount secrets that way. The directory is not checked.
