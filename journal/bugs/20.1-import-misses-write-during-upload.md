# 20.1 `import --endpoints` misses a write during its upload

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A put that etcd accepted after `uploading the checkpoint` was lost, with exit status 0. The cluster started at that put's revision.

**Cause.** The last check of etcd preceded the upload, which took 3 of 7 s with 20 MB.

**Fix.** The import checks etcd again before the activation, and once more after it, as `--follow` does. With users on etcd 3.4, each check downloads a snapshot.

**Test.** `TestImportNoticesWriteUntilItsActivation` in `tests/etcd`.
