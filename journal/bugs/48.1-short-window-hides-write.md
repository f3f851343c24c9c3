# 48.1 A smaller window hides the writes of transactions from the gate

Status: fixed. Found by an independent model's check, which also proposed the fix. A regression of the fix of [45.2](45.2-start-of-backlog-starves-renewals.md).

**Symptom.** One stock client with 300 leases of 5 s keeps 3,000 transactions in flight on 40 Mbit/s, each with 300 bytes of comparisons and a put of 10 KB. It lost 299-300 leases in 3 of 3 runs.

**Cause.** The window of 256 bytes showed only the comparisons, so each transaction counted as a read and passed the gate.

**Fix.** A transaction above 2 KiB counts as an upload while the window shortens its head. The checker then lost no lease in four runs.

**Cost.** In such a backlog, a read-only transaction above 2 KiB waits at its connection's gate too.

**Test.** `TestRequestWhoseHeadTheWindowHasShortenedIsAnUpload` in `internal/api/transport`.
