# 21.1 A store that refuses only create-only PUTs never fails over

Status: fixed. Found by an independent model's check of the fix of [12.11](12.11-refusing-store-never-fails-over.md).

**Symptom.** All writes failed for 45 s, and `status` showed a mirror.

**Cause.** The probe was a plain PUT, and each success reset the count of failed claims.

**Fix.** Probes are create-only PUTs of a new key.

**Tests.** `TestBucketThatRefusesSomeRequestsFailsOver` in `internal/log/logstore/mirror`.
