# Required service names

## Problem

With optional [service names](server-identity.md), three known issues ran calls on another shard with default options: a
[reused address](bugs/unnamed-server-at-old-address.md), a [slow lookup](bugs/slow-lookup-skips-address-check.md) and a
[diverted connection](bugs/two-way-diversion.md). In each, the client receives the same datagrams as after a restart or behind NAT, so no
rule on the client can tell them apart. Three mechanisms had tried to infer the missing name, and each had bugs of its own:

| Mechanism | Bugs |
|---|---|
| A session learned the first name that it met | [A reopened session kept the old name](bugs/reopened-session-keeps-old-name.md), and so did [a searching peer](bugs/searching-peer-keeps-name.md) and [the ledger](bugs/ledger-learned-service-name.md) |
| A WELCOME waited for a DNS lookup that confirmed its address | [A failed lookup](bugs/failed-lookup.md) confirmed it, and [a hung one](bugs/hung-lookup.md) blocked it |
| An unnamed redirect target had to be identified within 1 s | [A redirect never expired](bugs/redirect-without-expiry.md), and [a late target](bugs/late-redirect-target.md) was lost |

## Decision

Servers and sessions need a name, or `ServiceName::make_unnamed()`. All three mechanisms are deleted. An empty string is a missing name
and no opt-out, because that is what an unset environment variable gives. A new server process still starts a lookup, but no call waits
for it: `HungResolverDelaysNoCall` passes with a timeout of 1 ms, where a named session used to wait 250 ms and an unnamed one without limit.

| Option | Why not |
|---|---|
| A default name or opt-out for all sessions of a `Client` | It would have spared edits to about a hundred test files. But a session that forgets its name would then pass silently, and `open_session(address)` could not fail at compile time. |
| A `ServiceName` without a default constructor, so that every omission fails at compile time | It rejects `SessionOptions options; options.service_name = name;`, which is correct and was documented. Options without a name therefore throw in `open_session`. |
| An unnamed session reaches only unnamed servers, as an insecure client reaches only insecure ones | `crpc ping` and `crpc stats` could no longer inspect an address whose service is unknown. They have no effect, so they accept any server; `crpc call` needs `--service` or `--any-service`. |
| Keep the lookup as a second check | Its only remaining effect was to choose among servers of one name, any of which may run the call. |

## What it costs

An unnamed session no longer has the partial protection of the deleted mechanisms. A server that keeps its name at an address that DNS has
dropped gets calls until the next lookup returns.

**A wrong guess.** Naming the sessions of existing simulated tests was expected to change nothing. It removed a round trip from their handshakes,
and four tests of the payments example depended on that timing. Their sessions stayed unnamed.
