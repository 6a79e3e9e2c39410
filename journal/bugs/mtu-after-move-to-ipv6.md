# A connection that moved from IPv4 to IPv6 exceeded `mtu` by 20 bytes

**Found by** a model tester. The release has it too.

**Cause.** The handshake converts `mtu` to a datagram size once, with the header of its IP version.

**Fix.** MTU discovery keeps the negotiated limit as an MTU, and applies it to both directions after a move. The script now counts no such packet, against about 9,700 each way.

**Cost.** Four bytes per outgoing connection.

**Test.** `KernelMtu.OptionStillAppliesAfterAMoveToTheOtherIpVersion`.
