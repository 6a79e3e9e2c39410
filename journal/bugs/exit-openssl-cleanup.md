# A process that exited while a client connected crashed in OpenSSL

**Found by** a model tester.

**Symptom.** With AES-GCM from OpenSSL, 225 of 600 processes that returned from `main` with a global `Client`, or called `exit`, ended
with `SIGSEGV` or an abort. With either backend, a key change or a new `Client` failed in a static destructor.

**Cause.** OpenSSL frees its state in an `atexit` handler. Endpoint threads still ran then, and so did the destructors of older globals.

**Fix.** The library initializes OpenSSL with `OPENSSL_INIT_NO_ATEXIT` when it is loaded. That has no effect in a process that used
OpenSSL before it loaded crpc, so the AES-GCM implementation is also fetched once and kept: existing endpoints then look nothing up.

**Cost.** OpenSSL's global state stays allocated, and reachable, at exit.

**Test.** `ExitTest.KeysAndHandshakesWorkDuringStaticDestruction`. Handshakes after the cleanup were checked once,
with OpenSSL 3.0.19; OpenSSL does not promise that they work.
