# Go: a shard key or metadata value in a struct crashed the process

**Found by** a model tester (`go-key-in-struct-panics`). `GetShardForKey(payment.accountID[:])` and `WithMetadata` panicked with "cgo
argument has Go pointer to Go pointer" if the array's struct also had a pointer.

**Cause.** cgo searches the whole allocation behind a `void*` argument. Only the request had a wrapper that takes `const char*`.

**Fix.** `getBytePointer` returns `*C.char`, so passing bytes to a `void*` parameter no longer compiles. It costs nothing.

The other pointers that Go passes are C strings, output variables and one slice that hold only C pointers, and opaque handles. The review
found one more mistake: `GetShardForKey` used the C session without keeping it from being finalized. It now uses no handle.

**Test.** `TestBytesMayBeAFieldOfAStructWithPointers`.
