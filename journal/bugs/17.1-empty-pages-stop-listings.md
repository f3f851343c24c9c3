# 17.1 Azure's empty pages stop listings

Status: fixed. Found by an independent model's check of 0.4. No real account was used.

**Symptom.** With soft delete, a listing returns many empty pages. At 200 ms a page, truncation stops, and a member may not start.

**Cause.** All pages shared one timeout, which grows at most 16-fold, and a retry started over. The sweep also listed from position 0, and truncation waited for it.

**Fix.** Each page restarts the timeout of its listing, and a failed page after the first is requested once more. A pass of the sweep ends after 32 empty pages, and the next one covers the newest 16,000 retired positions.

**Rejected.** A cursor that outlives an attempt: the listing would then begin before its attempt, on which the correction of the store's clock relies. Ending a listing early without an error: callers would take the rest for absent.

**Cost.** A page that hangs still restarts its listing. While soft delete is on, a listing of `members/` stays slow, and an object that a late PUT leaves below the newest 16,000 retired positions stays too. So `init` [still advises](17.2-denied-check-is-unreported.md) turning it off.

**Tests.** `TestListingOutlastsManyEmptyPages` in `internal/objectstore/retry`, `TestSweepSkipsSoftDeletedEntries` in `internal/log/retention`. Cases `clouds/azure-empty-pages-*`.
