# Large responses that nobody reads

A paused reader of 4 MB responses held 432 MiB of a server until its idle timeout. The first remedy freed expired responses beyond a sixteenth
of the limit, once their connection had moved no transfer for 1 s. A call with `on_resolution` then resolved as `response_too_large` and
`executed`. That broke an invariant: the server forgets an outcome only after the client has acknowledged it, or with the whole connection.

| Option | Verdict |
|---|---|
| End the connection of a client that has been silent for 1 s and holds expired responses | Not built. A short pause would also lose the outcomes of the connection's small calls. Its next calls would end `unknown`, because a client trusts a connection for half of `idle_timeout`. |
| A flag per connection | Not built. One call with `on_resolution` would make the server keep the responses of all others. |
| **A flag per call: the client will not read the response after the deadline** | Chosen. It is an acknowledgement in advance. |

A request entry has no spare bit, so the flag is the lowest bit of the remaining time, whose precision falls from 1/256 to 1/128. A released
server reads the same encoding. For a released client that bit is arbitrary, so a feature bit gives it its meaning, and that client's responses stay.

The second expiry queue, its sixteenth and the idle time of 1/64 of `idle_timeout` are gone. What remains is inherent: a paused client that awaits
resolutions holds their responses, up to half of the limit.

The margin after the deadline was first an eighth of the time since the response was created. The simulator found responses that were finished just
before the deadline, and freed up to 1 ms early (3 of 4,000 seeds). It is now an eighth of the call's remaining time.

## Tests that changed

| Test | Change |
|---|---|
| `UnreadResponses`: `TakeASixteenthOfTheLimitAfterTheirDeadlines`, `StayForTheirResolutionAfterAShortPartition`, `StayForTheirResolutionIfTheyAreFew` | They restated the deleted rules. Two tests replace them: all responses reach their resolutions after 20 s, and the others are freed. |
| The simulation's checkers | Only a response without `on_resolution` may be replaced, and by `timeout`. That timeout may be early if the server's clock has jumped past the deadline. |
