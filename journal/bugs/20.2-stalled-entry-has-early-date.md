# 20.2 After a stall of the store, `--at` selects a write that took effect later

Status: open. Found by an independent tester (a model).

**Symptom.** The store held PUTs for 6 s or 20 s. For a time within the stall, `revert --at`, `restore --at` and `history` counted a put that default reads did not show until its end.

**Cause.** An entry's date is its claimant's time before the PUT, and the tools take it for the time of the commit.

**Why it is open.** Only the object's `Last-Modified` bounds the commit, and a move or a copy of the bucket replaces it. Members answer `--at` from dates in their state, which apply may not take from the store. No fix was tried.

**Workaround.** Around a stall, select by `--revision`.

**Test.** The expected failure is `TestUntilOmitsWriteThatStallDelays` in `tests/operations`.
