# The revision at which a restored cluster starts

Release 0.1 started a restore at the Unix time in microseconds, 1.8 × 10¹⁵. Clients that format numbers with 14 digits,
such as lua-resty-etcd, then fail every compare-and-swap. The start must be above all that the old cluster can have issued,
and below 10¹⁴ after any number of restores.

| Option | Verdict |
|---|---|
| The source's revision plus a constant | Two restores of one backup issue the same revisions, and 10⁹ lasts 31 hours at the reference load. |
| The source's revision plus a rate times the backup's age | Restoring an older backup and then a newer one goes back, because each has its own origin. An etcd snapshot has no time. |
| The Unix time in milliseconds | Only 1,000 revisions a second, a ninth of the reference load. |
| A slower clock from a later epoch | **Chosen.** It needs nothing from the source, so it orders all restores of all backups. |

The product of rate and lifetime is fixed at 10¹⁴. The highest measured write rate is 108,000 a second.

| Revisions a second, from 2026 | Reaches 10¹⁴ in |
|---|---|
| 1,000,000 | 2029 |
| 200,000 | 2041 |
| **125,000** | 2051 |
| 50,000 | 2089 |

A source that was ahead of this clock when it was copied keeps its lead, plus 10⁹. A source at or above 10¹⁴ keeps the old rule,
because release 0.1 may have restored it before.

A store's `Date` has a resolution of one second, so two restores within a second could see the time go back. A restore
therefore lasts at least a second.

What remains: a cluster that averages more than 125,000 writes a second from its restore on passes the clock, and a restore of a
backup from *before* it does so starts too low. So does a restore into a store whose clock is behind that of an earlier restore.
