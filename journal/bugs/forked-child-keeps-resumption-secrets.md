# A forked child keeps the secrets of connections that its parent resumes later (open)

**Found by** a model tester, with the script `forked-child-keeps-resumption-secrets`.

**How it showed.** A process with a sharded session forked a child that did not `exec`, resumed three connections, and ended. The child's memory yielded the secrets of two of them.
With the fork after the resumptions, it yielded none.

**Cause.** The parent erases only its own copy of each `SecretTree`. Before [resumption](../resumption.md), a child had only the keys of the connections that were open at the fork.

**Fix.** None was tried. A pool of nodes in `MADV_WIPEONFORK` memory would also lose its own state in a child that creates endpoints. The nodes could instead be encrypted under one key in such a page,
which a child draws again.

**Test.** None yet.
