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

## Measured

`go test ./tests/proxy -run none -bench IdleProxies -benchtime 1x -proxies 1000`, with windows of 10 s, in three alternating runs on an idle 32-core AMD EPYC. The members commit 100 writes a second.

| | Cores of seven members, for 1,000 proxies | Times four |
|---|---|---|
| Before | 3.04, 3.31. The third run failed its count of watchers, by 8 of 14,000 | 12.1, 13.2 |
| After | 0.67, 0.72, 0.66 | 2.6-2.9 |

For 4,000 proxies that is 4.7-5.2% of seven members' 56 cores, so the target is at best just met. Against the 11 cores that the reference load uses, it is 24-26%, and missed.
The factor of four is an extrapolation. Busy members and streams with events were not measured. By count, what remains is the check of the lag, the heartbeats and the progress requests; this version was not profiled.

## Beside the reference load

The extrapolation above overstates the cost, presumably because a busy member needs no wake-up for a probe. Seven members on separate VMs carried 1x, and 4,000 proxies with 14 silent streams ran on 40 others. Each figure is a run of 20 s:

| | Cores of seven members | Packets that a member receives a second |
|---|---|---|
| No proxies | 11.2, 10.7 | 22,000 |
| **4,000 proxies** | 11.7, 11.2 | 30,000-31,000 |
| The same, if heartbeats carry the revision and a second member's replace the probes of the lag | 11.5, 11.7 | 29,000-31,000 |

The proxies add about 0.5 core, or 4-5%. Equal runs differ by as much, so **the target of 5% is neither shown to be met nor missed**. The last design gained nothing that these runs could show, and was removed; 79161673 has it.
