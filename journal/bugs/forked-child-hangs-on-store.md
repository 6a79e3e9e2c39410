# A forked child hung when it destroyed an inherited store

**Found by** a model tester, with the script `forked-child-hangs-on-store`.

**Cause.** The store's condition variable had a waiter in the parent, and its destructor waits for that. The etcd store's destructor would have acted on the parent's connections, and a request of a child never called back.

**Fix.** `make_store` gives both stores a deleter that leaves an inherited one alone, and their requests throw in a child.

**Test.** `ConfigurationStore.ForkedChildCannotUseAnInheritedStoreAndDestroysItAtOnce`.
