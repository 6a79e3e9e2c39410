# After one rejection, a client kept calling under another identity

**Found by** a model tester, as a regression of the [search among many keys](client-with-many-keys.md). A server ran briefly with a wrong key file.
After its restart, 11 of 12 connections used a later key of the client, and so another identity. The payments example's replication did not resume.

**Cause.** The peer kept the position of its key search until `set_credentials`. A rejection is not authenticated and names no server process, so it
applied to every later process, address and key file. One handshake had the same fault: it cycled through the rejected keys, and kept whichever was accepted next.

**Fix.** The position is only a hint. After a WELCOME under a later key, the client asks for the incarnation under each earlier key, and transmits no call
until all are rejected. If one is answered, it connects with that key. This *key check* overlaps the connection's first probe. A parallel connection
uses the key of the first one, and retires if they differ.

Tying the position to an incarnation, as the tester suggested, was not tried: it misses a server that corrects its keys with `set_credentials`.

**Cost.** One HELLO and one NOTICE per earlier key and handshake, and no round trip unless one is lost or accepted. Nothing for the first key.
An open connection keeps its key when the server later adds an earlier one.

**Tests.** `KeyChoiceTest`.
