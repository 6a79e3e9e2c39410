# A forked child keeps the secrets of connections that its parent resumes later

**Found by** a model tester, with the script `forked-child-keeps-resumption-secrets`.

**How it showed.** A process with a sharded session forked a child that did not `exec`, resumed three connections, and ended. The child's memory yielded the secrets of two of them.
With the fork after the resumptions, it yielded none.

**Cause.** The parent erases only its own copy of each `SecretTree`. Before [resumption](../resumption.md), a child had only the keys of the connections that were open at the fork.

**Fix.** The trees keep their secrets in one pool per process, which a `pthread_atfork` handler erases in the child. The script then found 0 of 3 secrets.

Encrypting the nodes under a key that the child overwrites was built first, and passed the script too. It made both sides of a resumption take 19 us instead of 12.5.
It also hid unerased secrets from a scan of the memory, so that a scan no longer proved their erasure.

**What remains.** A child still copies a key exchange or a derivation that is in progress at the fork. A raw `clone` runs no handler, as for [the other fork rules](../api-safety.md).

**Test.** `SecretTreeTest.ForkedChildDerivesNoSecretOfAnInheritedTreeButThoseOfItsOwn`.
