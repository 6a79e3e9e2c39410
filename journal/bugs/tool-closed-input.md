# `crpc call` sent an empty request when standard input was closed

**Found by** a model tester.

**Symptom.** `crpc call SERVER 1 --input - <&-` ran the handler with 0 bytes and exited with 0. The release exited with 2.

**Cause.** The [placeholder of a closed descriptor](closed-standard-stream.md) referred to `/dev/null`. It cannot be read, but opening `/dev/stdin`
opens the file behind it again. `/dev/stdout` had the same fault, in every program that links the library.

**Fix.** The placeholder refers to a symbolic link, which cannot be opened. `--input -` reads descriptor 0 itself. It thus also starts at the current offset
of a file, where it used to send the whole file.

**Cost.** None.

**Tests.** `ToolTest.ClosedStandardStreamAsAFileSendsNoCall` and `StandardInputIsReadFromItsCurrentOffset`.
