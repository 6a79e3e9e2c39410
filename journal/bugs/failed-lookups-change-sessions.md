# Failed lookups took sessions off working servers

**Found** by a model tester, with the scripts `failed-a-query-drops-working-address` and `failed-lookup-ignores-open-connection`. Version 0.2.0 has both bugs.

| How it showed | Cause | Fix |
|---|---|---|
| A name had A and AAAA records, and the client no IPv6 route. When only the A query failed, every call did. | `getaddrinfo` succeeds if either query does, and its result replaced the whole list. | If a result lacks an IP version that the previous one had, that version gets a query of its own. Its addresses stay while that fails, unless those of the other version have all changed. |
| With a session per call, 0.9 s of SERVFAIL failed 58 of 90 calls, beside an open connection to that name. | The empty list of a failed lookup counted as a list without the connection's address. | It contradicts nothing. |

The first version also kept them after a successful query. A model tester showed with `removed-address-stays-in-name` that an override in the hosts file then never took effect.

**Cost.** One or two more queries when a name loses an IP version.

**Tests.** `FailedQueryForOneIpVersionKeepsItsAddresses` and `SessionWithAFailedLookupSharesTheConnectionToItsName`.
