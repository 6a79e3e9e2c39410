# `crpc` split a value that starts with `--` and ends with `=`

**Found by** a model tester, as a regression of [the fix for empty values](tool-empty-values.md).

**Symptom.** `crpc call --text "-----BEGIN TOKEN----- YWI="` exited with 2.

**Cause.** Every argument of the form `--name=` was split into a name and an empty value.

**Fix.** Only an argument that names an option is.

**Cost.** None.

**Test.** `ToolTest.EmptyValueIsNeitherIgnoredNorReplacedByTheNextArgument`.
