# 1.60 Partitions cost more at feature version 4

**Ended.** No member serves below feature version 5 any more ([decision](../old-versions.md#ending-version-4)).

The log's peer and tree faults ran only at version 5. At version 4, six partitions miss their limits and one is at its limit. The GET rate and the p99 of eight were marked as expected failures.
Partitioned groups send 1,650-1,760 GETs a second against a bound of 1,500. With one member cut off, the write p99 is 119-124 ms against a limit of 107.

The likely cause is the check of `cluster.json` for each foreign entry, which no budget paces and which version 5 does not need. That was not confirmed. No answer is wrong.
