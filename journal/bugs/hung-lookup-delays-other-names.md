# One unanswered host name delayed the lookups of the others in its list

**Found by** a model tester (`hung-lookup-delays-other-names`).

**Symptom.** A session had two host names. The lookups of one timed out, and the other moved. No call succeeded for 10 s.

**Cause.** One thread resolved the entries in turn, and published the addresses after the last.

**Fix.** Each entry has its own `NameState`, with its own limit of running lookups, and the list joins their addresses after each result.

**Cost.** A refresh starts one thread per host name. `ServerName::resolve` still makes its first lookups in turn.

**Test.** `ServerNameLookupTest.BlockedLookupDelaysNoOtherEntry`.
