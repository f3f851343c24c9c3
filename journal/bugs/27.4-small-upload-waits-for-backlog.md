# 27.4 A small upload waits for its connection's whole backlog

Status: fixed before a release. Found by an independent model's check of the [admission of uploads](../upload-admission.md).

**Symptom.** Beside 80 puts of 300 KB of the same client on 25 Mbit/s, three of four puts of 3 KB missed a deadline of 5 s. They had taken 1 s.

**Cause.** A connection's uploads left the queue in order, where grpc-go had sent its streams in turn.

**Fix.** A connection has one queue for each factor of four in size. The small puts took 0.4-1.7 s. A put of the backlog's own size still waits for it, where all of them shared the delay before.

**Test.** `TestSmallUploadPassesTheLargeOnesOfItsConnection` in `internal/api/admission`.
