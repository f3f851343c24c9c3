# Shared and aimed probes

## Problem

In 0.1.2 a read gained only from its own member's seventh of the GETs. Each probe asked for the position after the frontier, so the read
also waited for every PUT in flight. [read-barrier.md](read-barrier.md) has that design.

Times are p50 / p99 in simulated ms, for seven members, as means over 3 to 20 seeds. They come from
`go test ./internal/log -run '^$' -bench ReadProbes -benchtime 5x`. Commit acad803 has the switches for the first three columns.
"S3" is lognormal: PUT 65 / 112, GET 27 / 113. Every busy row sends 225-226 PUT/s and 700-704 GET/s. A p99 varies by about 1.5 ms.

## Each change's own gain

| Read | Neither | Aimed | Shared | Both |
|---|---|---|---|---|
| 20-80 ms | 38.5 / 64.1 | 38.4 / 64.2 | 32.6 / 53.0 | **32.2 / 49.4** |
| S3 | 49.5 / 74.5 | 33.2 / 65.9 | 44.2 / 67.5 | **21.4 / 38.2** |
| 20-80 ms, delay split around the commit | 32.3 / 58.6 | 32.1 / 57.6 | 29.4 / 48.5 | 29.5 / 48.7 |
| S3, split | 30.2 / 75.2 | 30.8 / 54.6 | 23.4 / 71.6 | 23.0 / 43.8 |

| Write | Neither | Aimed | Shared | Both |
|---|---|---|---|---|
| 20-80 ms | 42.0 / 71.6 | 41.8 / 72.2 | 41.9 / 71.6 | 41.8 / 71.5 |
| S3 | 62.4 / 86.9 | 62.4 / 85.8 | 62.3 / 86.0 | 62.6 / 86.3 |
| 20-80 ms, split | 33.6 / 64.6 | 33.3 / 62.4 | 33.4 / 62.9 | 33.6 / 63.6 |
| S3, split | 36.8 / 88.2 | 34.4 / 66.6 | 37.2 / 90.3 | 34.0 / 69.8 |

| Read | 20-80 ms: neither | Both | S3: neither | Both |
|---|---|---|---|---|
| No writes | 46.6 / 77.4 | 32.1 / 48.1 | 28.8 / 56.2 | 17.9 / 29.9 |
| 3 members (420 GET/s) | 40.8 / 69.3 | 36.4 / 61.2 | 54.0 / 79.7 | 26.8 / 48.6 |
| 21 members | 41.0 / 70.9 | 32.5 / 51.3 | 57.8 / 83.3 | 22.8 / 41.2 |
| 35 members (the row took minutes, and was removed) | | 33.6 / 55.4 | | 22.7 / 41.4 |
| 500 reads/s | 36.8 / 63.5 | 32.1 / 50.6 | 45.3 / 71.9 | 21.3 / 39.8 |
| 70 reads/s, never shared | 33.8 / 71.2 | 33.9 / 72.1 | 29.2 / 67.8 | 20.9 / **72.3** |
| Prober killed halfway | 38.3 / 63.7 | 32.5 / 52.3 | 49.5 / 74.5 | 21.8 / 43.5 |
| The same, slowest read | 82 | 73 | 93 | 92 |

On a fixed 5 ms store, reads go from 8.7 / 15.0 to 8.3 / 14.6. Large clusters lose a little to the request interval, which grows
by 75 µs a member to keep the prober below 13,500 messages a second. The rest of the p99 at 35 members is unexplained.

With the later changes to aiming and to the write path, 7 members give 32.2 / 50.0 and 21.0 / 37.6, and 21 members 32.5 / 50.3 and 21.4 / 37.2.

**The test bed** at 1x, with 200 MB, three alternating runs of 15 s. The six log-only members ran the new code in both, so the first row is also a mixed cluster.

| Measured member | Read | Write | GET/s | Member's cores |
|---|---|---|---|---|
| 0.1.2 | 45.6-46.6 / 71.7-73.7 | 50.2-50.7 / 80.9-85.0 | 710-712 | 1.03-1.06 |
| Shared and aimed | 37.9-38.4 / 58.4-60.9 | 49.7-50.2 / 80.9-85.0 | 711 | 1.04-1.08 |

The target of 35 / 55 is missed. A stale read takes 2.5 / 8 there, so the simulated 32 / 49 leaves no time for apply or for the processes' delays.

## Choices

**Who probes.** The prototype took the lowest member ID, and judged its link by the delay of proposals. That needs writes, and would select a
member of 0.1.2, whose heartbeat cannot be extended. Instead a busy member sends offers, and the replies measure the round trip. A member of 0.1.2 sends and
answers none, and so keeps its share. Each reply says how much of its share the member left unused, so samples and fallback probes stay within the budget.

**When sharing pays.** The first rule allowed a round trip of one probe spacing, which turned sharing off on congested links at 1x (51 / 77). Forced on, it gave 46 / 66 there at a
round trip of 9 ms, and no change at 22 ms. The gain is mostly the store's spread, so the rule now counts a quarter of that.

**Congested links.** Sharing was the wrong suspect. Aiming caused the loss: a PUT there takes a few ms longer than a GET, and a member hears late of an opening.

| Read, 20-80 ms | Neither | Aimed at any difference | Only at a difference above half a GET |
|---|---|---|---|
| 3x | 70.8 / 103.0 | 69.2 / 107.7 | 69.6 / 102.8 (neither, on the same commit: 69.5 / 103.3) |
| 3x, two slow members | 75.4 / 117.0 | 75.2 / 119.5, with a 5 ms threshold | 74.5 / 116.4 (74.7 / 117.1) |
| 1x | 51.5 / 78.0 | 46.3 / 67.4, shared | 46.5 / 67.3 (51.6 / 77.5) |

**How far to aim if GETs and PUTs take equally long.** The age limit is drawn from 0 up to a part of a fast GET.

| Part | Read | Write, split |
|---|---|---|
| 0 | 32.5 / 52.7 | 33.5 / 62.7 |
| 0.25 | 32.1 / 50.4 | 34.4 / 63.6 |
| 0.5 | 32.2 / 49.3 | 34.7 / 61.4 |
| 1 | 33.3 / 50.8 | 36.7 / 63.9 |

With a split delay, probes beyond the frontier find entries before their PUTs are answered, and aiming takes those probes away. Skewing the draw gave 32.5 / 51.4 and 34.2. So
the part is 0.5, and 0 once GETs find entries that early.

**Light load.** With one, two or all three probes of a round aimed, S3 reads take 22.9 / 72.2, 21.0 / 72.6 and 20.0 / 74.6, against 29.2 / 67.8 with none. Two are aimed:
8 ms at p50 for 4 ms at p99.

**Straggler samples.** A requester keeps 2 to 5 probes a second. They also keep its view of the tail current, and let it leave a prober whose GETs are slower than its own.

**Request IDs.** The prototype named incarnation and epoch, which a memory snapshot repeats (`BUG_ID_IS_INCARNATION_AND_EPOCH`). Each request has a random ID.

## Rejected designs

| Design | Reason |
|---|---|
| Skip positions that do not touch the read's keys | An unheard member may win the position with any content, and acknowledge it |
| Acknowledge writes only after peers were told, so that reads skip the store | A cut-off member acknowledges alone, and cannot wait for readers that may be dead. A lease would let a clock decide safety, and a read must fail without the store |
| A fence object with a logged list of members | It could reach 31 / 44, and 18 / 28 on S3, but is a membership protocol |
| Fewer GETs, since they are shared | At 250 GET/s the model gives 37 / 58, and with a split delay the write p99 rises from 62 to 75 |

## Planted bugs

The simulation's clients were too slow to make a member offer, so a part of the seeds has busy readers. The two bugs of an earlier epoch then failed at seeds 2 and 16.

A proof for another incarnation survived 1,500 seeds, and failed at seed 16 once a restarted process received its predecessor's last messages again.

A proof without a pin survived 1,500 too. It needs a restored prober that hears a request before any heartbeat, and a requester that lags and cannot find the newer entries
by itself. With all that arranged, 8 of 200 restores fail, and of the ordinary seeds 4 in the first 5,000, from seed 3298 on. Both bugs also drop the requester's check that the proven position is not below those that it knew.
The new fault found a real gap: see [memory-snapshots.md](memory-snapshots.md#pins).

Seeds 26,100,000 to 26,102,999 pass on the result. Of those, 756 use a shared proof and 105 restore a prober.
