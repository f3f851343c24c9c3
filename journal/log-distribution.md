# Copies of the log on links and between zones

## Problem

A core member uploads 1.9 times the log as proposals and claims, and one more copy for each follower. With five followers that was 7 times the log, or 0.7 Gbit/s at 27,000 writes a second.
Each proposal went to every core member, and so crossed zones 4.6 times, where twice would save about $570 a month at the reference load.

## Measured

`go test ./internal/log -run '^$' -bench Scale -benchtime 1x`, in simulated time, with one seed. Figures are write p50 / p99 in ms; a p99 varies by about 3 ms.
*Short* hops take 0.2-1 ms. *Long* hops take 1-8 ms, on links of 130 MB/s. The log grows by 4.5 MB/s (1x) or 13.5 MB/s (3x).

| 35 members, proposals sent directly | Largest upload, in logs | Short, 1x | Long, 1x | Long, 3x |
|---|---|---|---|---|
| Five followers each | 7.0-7.1 | 45.0 / 73.0 | 71 / 108 | 90 / 141 |
| Three each | 4.9-5.0 | 45.5 / 74.7 | 74 / 119 | 86 / 139 |
| **One in the core, and two below** | 2.9-3.0 | 46.9 / 75.7 | 83 / 136 | 97 / 157 |

With 100 members and short hops, ten followers each give 12.5 logs and 46.1 / 72.6, and the narrow trees 2.9 logs and 49.4 / 80.2.

| Seven members | Crossings | Short, 1x | Long, 1x | Long, 3x |
|---|---|---|---|---|
| Proposals sent directly | 4.6-4.8 | 43.1 / 70.7 | 58 / 91 | 63 / 96 |
| One copy for each zone | 2.1-2.3 | 43.5 / 70.9 | 66 / 104 | 75 / 116 |
| **One copy while hops are short** | 2.2 short, 4.6-4.8 long | 43.5 / 70.9 | 59 / 88 | 63 / 96 |

`-bench Overload`, before and after both changes:

| Members, link, log | Normal p99 | Commit rate in a burst, MB/s |
|---|---|---|
| 35, 1 Gbit/s, 13.8 MB/s | 99, 103 | 29, 51 |
| 35, 200 Mbit/s, 1.5 MB/s | 80, 77 | 3.9, 6.6 |
| 21, 100 Mbit/s, 3 MB/s | 875, 311 | 3.0, 5.7 |

21 real members on links of 100 Mbit/s were offered 3.6 MB/s, once each, on an overloaded machine. The largest upload fell from 4.2 to 2.9 logs, the write p50 from 950 to 162 ms, and the failed writes from 12.8% to 5.5%.
Both runs filled a link. In the second, followers changed parents two to four times a second, which the first did not show. That is not explained.

## Decision

The trees narrow from 2 MB/s of log, below which ten followers take at most 24 MB/s. That costs 2-3 ms on short hops, and up to 28 ms of p99 on long ones, for 1.7 times the capacity.
The width does not follow the length of the hops, because the members of a zone must agree on it, and they measure only the log's growth alike.

Relaying needs no agreement, so each member decides by the usual delay of proposals. The members of a zone take turns as its relay, and one that has missed a heartbeat is passed over.
A batch that a relay loses is repaired like any lost proposal. The former fan-outs are the benchmark's rows `fan-out-3`, `fan-out-5` and `fan-out-10`.
