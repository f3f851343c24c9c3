# 1.81 Wide trees fill the links

The width of the trees followed only the log's growth, which falls when narrow trees are needed most:

- A store stall of 5 s widened the trees of 35 members. Parents with six followers then had to carry the backlog.
- Ten followers fill a link of 100 Mbit/s at 1.1 MB/s of log. The log of 100 members thus never reached the 2 MB/s that narrow the trees, and the write p99 stayed near 2 s.

**Fix.** The trees also narrow on saturated links. They widen after a minute without a stall or saturation, at half of the growth that narrowed them.

**Tests.** `TestSaturatedLinksNarrowTheTrees` (a p99 of 106 ms, and timeouts before) and `TestTreesWidenOnlyAfterLastingLowGrowth`.
