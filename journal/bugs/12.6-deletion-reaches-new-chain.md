# 12.6 A running deletion reaches the new chain

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** A recursive deletion of the tail was still running when the mirror returned. 156 of 1,389 keys were lost with the head and the members, while `status` showed a mirror.

**Cause.** A store without a marker got one after 0.3 s, whatever it held. Nothing compared the two stores afterwards.

**Fix.** It gets a marker once it has been empty for 5 s, or its first 20,000 keys are this cluster's and unchanged for 15 s. No wait excludes a deletion that stalls, so `status`, `verify` and the members also compare the stores' listings.
Members do so 5 s after a boundary, then at intervals that grow by a quarter up to 5 minutes, and write checkpoints above what either store lacks.
The first fix sampled 1,000 keys and compared every 5 minutes, which a deletion in another order defeated (21.8). It also refused an empty directory placeholder (21.9).

**Tests.** `TestBucketRejoinsOnlyAfterItsDeletion`, `TestBucketRejoinsOnlyAfterDeletionInAnotherOrder`, `TestBucketWithForeignObjectsDoesNotRejoin` and `TestBucketWithDirectoryPlaceholdersRejoins` in `internal/log/logstore/mirror`; `TestEntriesThatHeadLacksAreReportedAndSuperseded` in `tests/operations`. Case `reuse/deletion-reaches-new-chain`.
