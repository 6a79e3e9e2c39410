# Four effects on the process that loads the library

**Found by** model testers.

| Symptom | Cause | Change |
|---|---|---|
| A call in a plugin's static initializer never finished | `dlopen` holds the loader's lock. glibc takes that lock to register the destructor of a `thread_local` object, and each endpoint thread had two or more | No thread-local object of the library has a destructor. Storage is freed by a pthread key |
| Under `mlockall`, a thread stalled before it allocated a large buffer | The check for free address space mapped 20 MiB, which the kernel filled | The mapping is unlocked before it becomes writable: 10 to 14 us instead of 6.7 to 9.7 ms, in three runs of those system calls alone |
| A daemon's repair of closed standard descriptors did nothing, and its writes failed | The library had put failing placeholders there | It opens `/dev/null`, as that repair would. Only the `crpc` tool keeps failing placeholders |
| `CRYPTO_set_mem_functions` failed in `main` | The library initializes OpenSSL at load time | **Not removed.** The constructor has a later priority, so that a program's own can precede it |

**Detecting `exit`.** One of those destructors told a static `Server` that `exit` was running on its own thread. `exit` runs no destructor of a pthread key, and an `atexit`
function that the constructor registers runs after the destructor. Registering only before the first application callback would have fixed the blocking call alone.
The destructor now looks for `exit` on its stack, which needs no state. It does so only after it has found itself inside a callback.

**Why OpenSSL is still initialized early.** Its cleanup at exit can be disabled only by its first use. Initializing it with the first key would bring back
[the crash at exit](exit-openssl-cleanup.md) for every program that uses TLS first, which is more common than replacing OpenSSL's allocator.

**Tests.** `HostProcessTest.*`. The stall has none, because an unprivileged process cannot lock that much memory.
