# 27.3 Large read-only transactions wait as uploads

Status: fixed before a release. Found by an independent model's check of the [admission of uploads](../upload-admission.md).

**Symptom.** In a store outage that began in an overload of writes, 59-61 of 131 transactions of 100 stale reads got `too many requests`.

**Cause.** Every `Txn` above 2 KiB counted as a write.

**Fix.** It counts only if its first 2 KiB show a write. None of the 131 then failed. A compressed transaction, or one whose write comes later, crosses the link before its admission, as in 0.4.

**Tests.** `TestOnlyTransactionsThatShowAWriteAreUploads` and `FuzzContainsTxnWrite` in `internal/api`.
