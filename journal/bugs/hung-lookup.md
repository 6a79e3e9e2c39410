# One hung lookup blocked all later lookups of its name

**Found by** a model, by reading, after a tester listed hung resolvers. Each lookup has its own thread, so it never blocked another name. But a name ran one lookup at a time: a background refresh
that hung kept calls from a restarted server after the resolver had recovered.

**Fix.** After 1 s a running lookup no longer delays the next. Lookups are numbered by their start, and one that ends late does not replace the addresses of a later one.

**Cost.** Up to four resolver threads per name instead of one. If all four hang, calls to a new process without a service name wait, as they must for a [failed lookup](failed-lookup.md).

**Test.** `VerificationTest.HungLookupNeitherBlocksNorOverridesALaterOne`.
