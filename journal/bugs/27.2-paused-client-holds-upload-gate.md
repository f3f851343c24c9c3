# 27.2 A paused client holds the gate of uploads

Status: fixed before a release. Found by an independent model's check of the [admission of uploads](../upload-admission.md).

**Symptom.** Two loaders kept 150 puts of 100 KB in flight each, on 40 Mbit/s. After a SIGSTOP of one, the other fell from 50 to 5 puts a second for 16 s.

**Cause.** The queue kept admitting the paused connection's waiting uploads, and each held the shared window for its full second.

**Fix.** Once a hold has ended without any input on its connection, that connection's further uploads get their windows without a hold, until it sends again. The other loader then kept 31 puts a second in its worst 2 s. The paused one's backlog later crosses the link at once, as in 0.4.

**Test.** `TestSilentConnectionHoldsTheGateOnce` in `internal/api/transport`.
