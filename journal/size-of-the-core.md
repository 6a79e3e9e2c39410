# The size of the core

**Problem.** From 5f3382d to 5dc1139, `src/core` grew from 15,199 to 18,498 lines while its known issues rose to 60, because most fixes added a special case.
The aim was about 14,000 lines, 200 constants and 15 timers, by deleting rules. **It was missed: the core grew by another 11%.**

| | 5dc1139, the release | fc0968b, with protocol 3 and replication | db74b92, with the changes to control and balancing | Aim |
|---|---|---|---|---|
| Lines | 18,498 | 19,454 | 20,466 | 14,000 |
| Named constants | 317 | 313 | 336 | 200 |
| Timers | 23 | 23 | 25 | 15 |
| Stored times of any kind | 145 | 146 | 158 | |
| Rows of known issues | 60 | 42 | 9 | 15 |

At c80ce51, with tracing and the later fixes, the core has 20,833 lines, 347 constants and 25 timers, and the README 21 rows.
At 7d67c81, after the speed work and further fixes of control, it has 21,518 lines, 370 constants and 26 timers, and the README 16 rows.

## Method

Each figure is the number of lines that one command prints. Lines include comments and blank lines. A timer is a member that `TimePoint::max()` disarms.

```sh
git grep -h '' $commit -- src/core                                                    # lines
git grep -hE 'constexpr [^(=]*\bk[A-Z]\w* *[={]' $commit -- src/core                  # named constants
git grep -hE '^ *TimePoint \w+ = TimePoint::max\(\);' $commit -- 'src/core/*.h'       # timers
git grep -hE '^ *(mutable )?TimePoint \w+( = [^;]*|\{\})?;' $commit -- 'src/core/*.h' # stored times
```

The aim was set against a count of 306 constants and 28 timers at 5dc1139, whose method was not recorded. These patterns miss unnamed factors, such as `timeout / 4`, and timers
that are computed from a stored time. They also take a few minima for timers. So compare the columns with each other, not with that count.

## Where the lines went

Net lines in `src/core`, with each commit assigned whole to its main purpose:

| Purpose | 5dc1139 to fc0968b | fc0968b to db74b92 |
|---|---|---|
| Deleted or replaced mechanisms: learned names, the old handshake, discarded responses, separate overload detectors, rules for slots and pulls | -485 | -84 |
| Hooks for replication: held calls and resolvers, and their speed | +589 | +89 |
| Other features: 64-bit method ids, security events, failing at once, balancing | +397 | +486 |
| Splitting `ClientConnection` by job | +361 | |
| Fixes of congestion, admission, probes and fan-out | +72 | +430 |
| Commits of up to 25 lines | +22 | +91 |
| **Total** | **+956** | **+1,012** |

## Why it did not shrink

- **The planned deletions were small.** They gave about 570 lines net, an eighth of the 4,500 that the aim needed. The only trial before the aim was set had removed 250, and broke five tests.
  Without any new feature or fix, the core would have about 17,900 lines.
- **Features were added at the same time,** with about 1,560 lines. The aim had no allowance for them.
- **Splitting a class adds lines.** `ClientConnection` went from 1,368 lines to under 700 and has one explicit state, but each part needs its declarations and references. No rule went with that.
- **Most bugs of control were again closed by adding a rule.** A row could leave the list only when its test passed unchanged, and the congestion law was to stay. The rules that were tried for deletion mostly
  turned out to be needed by a test: see [the grants](transfer-grants.md#deletions-that-failed) and [short timeouts](short-timeouts.md). Where the number of bugs and the size conflicted, the bugs won.
- **Stating facts on the wire did not save lines.** The stated response size removed the server's estimator, for a net +5. GRANT replaced yielding, for about +135.
- **A new mechanism was put beside an old one.** [Balancing](balancing.md) has a member session for each address, and `RouteSelector` still does failover. `TransferBackoff` stayed beside the grants.

The growth is not dead code. A search for names that are never read found four accessors and one member, 7 lines in all. A search for repeated runs of six lines, since fc0968b, found only lists of member declarations in the core.

The shorter list of known issues does not show that the pattern has ended. Right after db74b92, five more rows were added, and four of them concern [grants](bugs/limits-of-late-connections.md) and [balancing](bugs/two-addresses-double-the-slots.md), the two newest mechanisms.

## Deletions that were tried later

Without `TransferBackoff`, 16 tests fail. Without the short samples of an incast's mean rate, 20 calls time out at the start of a deep incast. Without the exemption of an idle link, `IsNotRefusedOnAnIdleLink` fails. All three stay.

## What could still shrink it

None of these was tried: failover through member sessions alone, which would replace most of `RouteSelector`; one backoff for calls and transfers; and dropping a lower-ranked goal, such as goodput on an overloaded link, together with its rules.
Even all three are unlikely to give 6,000 lines. 14,000 needs fewer behaviours, not a tidier form of these.
