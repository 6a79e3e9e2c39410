# Running replicas ignored a change of the etcd CA file

**Found by** a model tester, with the script `etcd-ca-file-cached`. After a rotation of etcd's authority, no takeover succeeded.

**Cause.** From version 7.87, libcurl keeps a parsed CA file for 24 hours.

**Fix.** That cache is off. Each new connection reads the file, as it already read the client's certificate.

**Found beside it:** `https://a,b,c` sent plain HTTP to b and c (the script `https-member-list-sends-plain-http`), and the sockets survived `exec`. A member without a scheme now uses TLS if any other does, and the sockets are close-on-exec.

**Tests.** `EtcdStore.NewConnectionUsesThePresentContentsOfTheCaFile`, `OneHttpsMemberEnablesTlsForThoseWithoutAScheme` and `HedgedHttpClient.ConnectionsAreClosedByExec`.
