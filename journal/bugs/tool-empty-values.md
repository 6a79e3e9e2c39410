# `crpc` misread empty values and leading zeros

**Found by** model testers.

**Symptom.** `call --input ""` sent an empty request, and `--service ""` skipped the check. `--text= --service=X` sent the second flag as the
request, to any server. `--timeout-ms 0100` was 64 ms.

**Cause.** An empty string also stood for a missing option. CLI11 reads `--name=` as an option whose value follows, and a leading zero as octal.

**Fix.** An empty `--input`, `--output` or `--service` is invalid input. `--name=` has an empty value. Numbers are decimal.

**Cost.** None.

**Tests.** `ToolTest.EmptyValueIsNeitherIgnoredNorReplacedByTheNextArgument` and `NumberWithALeadingZeroIsDecimal`.
