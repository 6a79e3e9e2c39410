# `dlclose` during a lookup crashed the process

**Found by** a model tester. A program destroyed every object and unloaded `libcrpc_c.so` while a lookup ran: SIGSEGV in 5 of 5 runs.

**Cause.** `getaddrinfo` cannot be cancelled, so its thread is detached, and it returned into unmapped code.

**Fix.** Resolving a host name marks the module that contains the library with `RTLD_NODELETE`. Linking with `-z nodelete` would not cover an application's shared object that links the static library.
Joining the thread would let a hung resolver block a destructor.

**Cost.** After its first host name, that module stays mapped.

**Test.** `UnloadTest.LibraryStaysMappedForItsResolverThreads`.
