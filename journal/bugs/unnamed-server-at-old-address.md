# Another shard at the address of a server without a service name

**Found by** a model tester, in the documented limits. If servers share a key and have no service names, calls run on another shard that takes over the dialled address. That needs
a literal address, or a DNS record that is still stale after the new process has answered, or an on-path party that acts as NAT in both directions.

**Why the client cannot detect it.** Compare two histories. In the first, shard A restarts at address X. In the second, shard B starts at X. Both processes have the same program, key, options
and address, and differ only in the application's data, which the library never sees. Incarnations and nonces are random. DNS, if stale, answers the same. So every input of the client has
the same distribution in both histories, and any rule that refuses B also refuses the restarted A. Sessions are documented to reconnect after a restart, and rolling restarts depend on it.
Diversion is the same argument with a legitimate NAT in front of A as the first history.

| Option, compared on paper | Why it was rejected |
|---|---|
| Refuse every new process without a service name | That is `pin_incarnation`. As a default it ends every such session at the first restart of its server. |
| Require a service name | Every program without one would stop working, and so would every connection to a server of a release without names. |
| Derive a name from the methods, the program or the listen address | Shards of one service agree in all three. |
| Derive it from the host, or store a random one on disk | A replaced machine or a standby would be refused, and two shards on one host would still agree. The library has no disk. |
| Wait for the record's TTL | `getaddrinfo` does not report it, and a record that nobody has corrected stays stale after any wait. |
| Refuse a translated server once an untranslated one has answered | It would refuse a backend that moves behind NAT, and not a party that diverts the first handshake. |

Only the application knows which data a process holds. It states that with `service_name`, or with one key per shard. The cases in which the client had evidence and ignored it are fixed:
[a failed lookup](failed-lookup.md), [a newer lookup](new-session-old-lookup.md) and [an old redirect](redirect-without-expiry.md).

**Test.** `KnownIssueUnnamedServerTest.OtherShardAtTheDialledAddressGetsNoCall`, an expected failure.

**Closed** by [required service names](../required-names.md): servers and sessions need a service name.
