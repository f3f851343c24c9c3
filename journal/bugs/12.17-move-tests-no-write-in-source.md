# 12.17 `move` tests no write in the source

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** After a passed preview, the command hung if the source's head denied its PUTs. It failed at the end if the source required encryption headers.

**Cause.** The checks covered only the target, and the encryption flags applied only to it.

**Fix.** The checks include a create-only PUT in the source and in each of its active log stores. The source inherits the encryption flags, unless it has another endpoint, region or profile, and has flags of its own.

**Tests.** `TestMoveTestsWritesInSource` in `tests/operations`. Cases `reuse/move-stalls-on-denied-head` and `operator/move-omits-encryption-headers-in-source`.
