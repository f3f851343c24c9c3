# 43.1 A member waits out its backoff although the disk has space again

Status: fixed. A lead of an independent model's check.

**Cause.** The delay before reopening the database, up to 30 s, was a plain sleep.

**Fix.** It ends when the disk stops being short. A shortage that ends in the first 200 ms does not count: the failed generation freed that space, and the next would fill it again.
In a delay of 12.8 s, the member was ready 0.4 s after the space returned, instead of 11.9 s.

**Test.** `TestReopenFollowsTheEndOfADiskShortage` in `internal/member`.
