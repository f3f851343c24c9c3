# 11.33: a load far above the processors' capacity

**Partly fixed.** A benchmark found it: at two and three times the capacity, reads displaced writes, whose rate fell by up to 42%.

The log's window took the processors' delay for that of a link, and admission refused writes at `log_space`. A write also waited behind the reads of its connection, and was shed as a read at `store_slots`.
`TestWritesPassTheReadsOfTheirConnections` and `TestWriteTakesTheNextSlotAndIsNotShed` show the last two. [priority.md](../priority.md) has the measurements and the failed attempts.

**Open:** a member that shares its processors overestimates their capacity, because it divides its throughput by its own share of them. Under an open loop of three times the capacity, calls then take 5 s, and some renewals time out.
`TestOverloadOfSharedProcessorsKeepsTheDelayShort` shows the estimate's effect, and is expected to fail.
