# What proxies and the Go client cost idle members

## Problem

A proxy probes each member that has its streams after 200 ms of silence. With 14 watch streams spread over seven members that was 42 calls a second, so 4,000 proxies would exceed the reference load's reads.
The target is under 5% of the members' CPU time, with failover as fast as before.

## Options

| Option | Verdict |
|---|---|
| Probe less often | Not built. It delays the failover |
| Members report their silent peers to the client | Not built. It misses a fault of the client's own path |
| Heartbeats from every member with streams, alone | Not built. By arithmetic, 4,000 proxies would still take 140,000 messages a second |
| Choose a member for each group of streams by hashing | Not built. A stream would return to a member that has just ended it, and the rebalancing would be replaced |
| **Up to 16 streams share a member** | Kept. It leaves about 9 calls a second, and larger clients spread as before |
| **A probe starts no goroutine, progress requests share packets, and a stable member list is read every 10 s** | Kept, and not measured apart |
| **Heartbeats on a silent connection** | Kept. They replace the probes of silence. Two probes a second remain, for the lag |

With all but the heartbeats, 1,500 proxies cost seven idle members 1.44 cores on a loaded machine, or about 100 µs a call. The handler was 5% of the profile. Waking threads and system calls were most of it,
which is why heartbeats are written in batches. A missing heartbeat only causes the probe that the silence would have caused, so the rules of failover are unchanged.

The first version let packed streams decide about a move separately, and each return of a member split them further. They now share the draw and the list of members that they have been offered.
