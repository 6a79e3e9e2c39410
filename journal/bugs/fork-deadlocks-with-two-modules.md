# `fork` deadlocked if two modules linked the library

**Found by** a model tester, as a regression of [the fix for names across fork](forked-child-hangs-on-name.md).

**Cause.** GCC and the dynamic linker give all modules one mutex of names. Each module registered its own fork handlers, so `fork` locked it twice.

**Fix.** `ForkMutex` remembers the forking thread, and locks once. The buffer pool had the same pattern, and uses it too. Only `fork` does more work.

**Test.** `ForkTest.ReturnsWithTwoModulesThatLinkTheLibrary`.
