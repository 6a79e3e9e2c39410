# `crpc` took an option as the value of another

**Found by** a model tester.

**Symptom.** With an empty variable, `crpc call SERVER 1 --text $TEXT --service=X` sent `--service=X` as the request, and checked no service name.

**Cause.** CLI11 takes the next argument as a required value, whatever it is.

**Fix.** An option that is followed by the name of another instead of its value is invalid input. `--text=--service=X` still sends that text, and a value such as
`-5`, which names no option, needs no `=`.

**Cost.** None.

**Test.** `ToolTest.OptionIsNotTakenAsTheValueOfAnother`.
