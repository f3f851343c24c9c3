# Capacity

## A large deletion stalled every request

Deleting a million keys beside the reference load took 4.1 s on the apply goroutine of every member.
In the profile, the head cache took 1.0 s, Pebble's memtable 0.9 s, the scan 0.5 s, the count tree 0.4 s,
the map of pending keys 0.4 s and growing the event slice 0.4 s.

| `BenchmarkDeleteAllKeys`, old and new at the same time | Before | After |
|---|---|---|
| Scan, memtable and head cache on three goroutines (`mvcc/pipeline.go`) | 3.16, 3.46 s | 2.21, 2.46 s |
| That, no pending map during the scan, and an event slice that doubles | 3.50, 3.56, 3.63 s | 1.89, 2.04, 2.38 s |
