# Idle connections made a server with several threads refuse a method

**Found by** the simulator: seed 890138062.

**Symptom.** After one response that came close to `max_server_memory_bytes`, all calls of that method ended as `server_overloaded` for as long as other clients stayed connected, although they were idle.

**Cause.** A regression of [the check on a nearly empty server](nearly-empty-discards-response.md). A socket subtracted only its own sequence windows from the capacity, and took those
of its thread's other sockets for memory that calls would free.

**Fix.** The sockets of a thread share the total of their windows.

**Cost.** One relaxed load per check of a large response, and one atomic addition when a window grows or ends; not measured.

**Test.** `WorkerResponseAdmissionTest.WindowsOfIdleConnectionsMakeNoServerRefuseCalls`. The seed passes.
