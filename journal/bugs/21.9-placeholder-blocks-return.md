# 21.9 A directory placeholder keeps an emptied store out of the mirror

Status: fixed. Found by an independent model's check of the fix of [12.6](12.6-deletion-reaches-new-chain.md).

**Symptom.** Members refused the store for good, although `init` accepts it. That fix caused it.

**Cause.** The empty object at the prefix counted as foreign.

**Fix.** Empty objects that name a directory are ignored.

**Tests.** `TestBucketWithDirectoryPlaceholdersRejoins` in `internal/log/logstore/mirror`.
