# 1.80 Followers move to a full link

With 21 members on saturated links, followers changed parents two or three times a second.

**Cause.** A follower whose parent answered late told its own followers to leave, as if its own link were slow. In 127 of 135 such reports that was the only reason.
The slow link was the parent's, which reported itself healthy, so they moved there and lengthened its queue. A second later they returned.

**Fix.** The queue that a parent reports does not count as lateness. On links of 100 Mbit/s with 3.6 MB/s offered, one run each on a busy machine, the changes ended once the trees had narrowed.
Failed writes fell from 5.0% to 0.2%, and the write p50 from 284 to 109 ms.

**Test.** `TestQueueOfTheParentSendsNoFollowerAway`. A simulated cluster on saturated links did not show the bug.
