# `idle_timeout` ended a live stream while all workers were busy

**Found by** a model tester (`busy-workers-expire-live-stream`).

**Symptom.** An idle stream of a worker-pool method ended as `session_reset` while other calls occupied every worker.

**Cause.** A call marked its stream as active only on a worker, and the writer's only probe waited for one.

**Fix.** The endpoint thread marks the stream when a call arrives, and answers probes itself.

**Cost.** None. Probes that admission control refuses for a whole `idle_timeout` still never reach the stream; that was not reproduced.

**Test.** `StreamTest.IdleStreamOutlastsCallsThatOccupyEveryWorker`.
