# 17.1 Azure's empty pages stop listings

Status: open. Found by an independent model's check of 0.4. No real account was used.

**Symptom.** With soft delete, a listing returns many empty pages. At 200 ms a page, truncation stops, and a member may not start.

**Cause.** All pages share one timeout, which grows at most 16-fold, and a retry starts over. The sweep also lists from position 0.

**Why it is open.** A cursor must belong to one retried call, because truncation relies on a listing that began after the call. The sweep needs a start position too. No fix was tried.

**Workaround.** Turn off soft delete. `init` [says so](17.2-denied-check-is-unreported.md).

**Tests.** The expected failure is `TestListingOutlastsManyEmptyPages` in `internal/objectstore/retry`. Cases `clouds/azure-empty-pages-*`.
