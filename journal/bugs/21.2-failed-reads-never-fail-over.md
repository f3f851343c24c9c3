# 21.2 A tail that fails its reads never fails over

Status: fixed. Found by an independent model's check of the fix of [12.11](12.11-refusing-store-never-fails-over.md).

**Symptom.** A restarted member served nothing while the tail answered the GETs of entries with 500.

**Cause.** Only a denial started tests, and those read only a vacant key.

**Fix.** Three failed reads start tests, which also read their probe back.

**Tests.** `TestTailThatFailsReadsOfObjectsOrListingsFailsOver` in `internal/log/logstore/mirror`.
