# 11.71 The mirror's simulation turns off its own checks

Status: fixed. Found by an independent model's review of changed tests.

**Symptom.** After a stop with `has two winners`, or a register that named an emptied bucket, a seed checked nothing more.

**Cause.** Both cases set the flag that allows wrong answers after an operator's mistake.

**Fix.** The first no longer stops a member ([1.42](1.42-false-two-winners.md)). In the second, both stores have failed, so members may stop and the waits for progress may time out; every answer is still checked.
Seeds also have stores that refuse some requests, slow deletions, a store that passes to another cluster, and strays in the tail.

**Tests.** `TestFixedSeeds` in `internal/testing/simulation`.
