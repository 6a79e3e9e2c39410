# A `Client` kept memory for every `MutableServerName`

**Found by** a model tester, by reading. A process that opened and released sessions to new names grew by 6.6 MB per 50,000 names.

**Cause.** The table that assigns servers to threads kept each name's text, and each mutable name has a text of its own.

**Fix.** `ServerNumbering` erases the entries of destroyed mutable names whenever the table has doubled. The same process stays at 4.7 MB.
Fixed addresses and host names keep one entry each, because a later session may use them again.

**Cost.** None on the data path.

**Test.** `ServerNumberingTest.ForgetsOnlyDestroyedMutableNames`.
