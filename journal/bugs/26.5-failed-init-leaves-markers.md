# 26.5 With log stores, no further attempt of a failed `init` succeeds

Status: open. Found by an independent tester (a model) of the fix of 17.4. Release 0.4 has it too.

**Symptom.** `init --log-store` is killed, or fails, after its first marker. Each later attempt fails with `store prefix holds only the log of a cluster`.

**Cause.** The markers precede `cluster.json`, and each attempt has a new cluster ID.

**Why it is open.** No fix was tried. An attempt that adopts the markers must tell them from those of a deleted cluster, or of an `init` that still runs.

**Workaround.** Use other prefixes in the log stores.

**Test.** The expected failure is `TestInitSucceedsAfterAttemptThatWroteOnlyMarkers` in `tests/operations`.
