# Slow links and unusual data in a start

[Serving during a download](lazy-restore.md) was tuned on one data set and links of 125 MB/s and more. Long keys made a start take one round trip for each block ([14.2](bugs/14.2-long-keys-delay-restore.md)),
and a slow link made it repeat its transfers for ever ([14.3](bugs/14.3-slow-link-stalls-restore.md)). The aim is that a needed member serves within 1.25 times a plain download and replay, plus 5 s, on any data and link.

## Transfers

| Option | Verdict |
|---|---|
| Smaller fixed limits | Not built. 64 MiB in flight are needed at 800 MB/s, and 4 MiB are the most that 2 MB/s allow |
| Timeouts that count only time without progress | Not built. An upload's progress is hidden in socket buffers, and one connection that trickles would never be replaced |
| Timeouts that double, as before | Each chunk starts over at 5 s, so a slow link carries each several times |
| **A window of bytes that follows the durations** | Chosen |

`retry.Window` starts at 4 MiB. Each transfer that ends scales it towards a duration of 1.5 times the fastest of that size, plus 1 s, and a timeout shrinks it. Two transfers may always run. A timeout is at least four times that fastest duration.
Attempts take their share one by one, so a link that becomes slow repeats only the transfers in flight.

**Wrong guess:** the first target was the fastest duration plus 1 s. If each response took 3 s on a fast link, the window grew by only a third in each round trip, and 64 chunks took 30 s of simulated time.

**Second wrong guess:** each ranged GET doubled its own timeout, and queued its chunks after a failure. At 400 KB/s, 24 ranges each had to fail in turn, so nothing arrived for 47 s of simulated time, and the others dropped the checkpoint.
The ranges now share one timeout, and a large one that times out queues no chunk. Open also reports its bytes in the member's record, which holds the checkpoint only while it shows progress.

The background download had two related faults, found by reading. Its window counted chunks and sampled only full ones, so it stayed at two with files under 2 MiB. It now weighs chunks by size, and compares durations within classes of size.
It also took a store that had become slower for a queue, for 4,096 chunks. It now accepts the new latency once the window is at one chunk.
One throttled request in 250 ms halved the budget of ranged GETs and queued a whole chunk. The budget now falls by the fraction that was throttled. Fetches for apply have their own window, and an eighth of the slots.

## Round trips

| Serial read | Change |
|---|---|
| The event log in Open | Fetched exactly, at once |
| The event log in a watch, a compaction or a proof | A read-ahead that doubles, across files |
| The values of a sorted range, and of a small range from the key lists | Fetched together |
| The value after the last of a limited range, which apply reads too | Prefetched |
| Ranges of over 256 keys in a write | Prefetched up to apply's own limits |

No prefetch is complete: a transaction that takes the head of a queue needs a value that only the one before it uncovers, and the budget allows only 3,800 GETs a second.
So the download adds up the time in which apply waits while the link has room. After 1 s, and another for each 8 GB, it downloads everything at full speed until the member has caught up.
It does the same, and drops its prefetches, once those have taken a sixth of the data. Without that rule, 40,000 puts with `prev_kv` made a link of 2 MB/s carry 152 MB for a plain download of 108.
Starting so at once was not built: the replay of the reference load needs few values, and would share its link with 12 GB.

## Times to serve

Seconds from the start of a wiped member to its first read, as serving during the download / plain download. One run each, on four busy cores, with a store latency of 20-80 ms.

| Data | 2 MB/s | 20 MB/s | Unlimited |
|---|---|---|---|
| Keys of 3,000 bytes, 256 MiB | 135.0 / 136.4 | 16.5 / 17.0 | 6.0 / 5.3 |
| Stored responses of 500 KB, 95 MiB | 31.3 / 51.8 | 4.7 / 6.6 | 1.9 / 2.1 |
| 60,000 leases, 98 MiB | 10.9 / 57.5 | 5.3 / 10.5 | 4.7 / 5.9 |
| 60 small files, 77 MiB | 2.8 / 43.2 | 3.3 / 6.6 | 3.5 / 3.7 |
| Replay of 40,000 puts with `prev_kv`, 127 MiB | 77.6 / 58.7 | 11.2 / 9.9 | 7.2 / 4.8 |
| Replay of 900 pops from a queue, 96 MiB | 30.9 / 52.1 | 7.3 / 6.6 | 3.4 / 2.1 |

The rule of the sixth came from the fifth row, and the table was not measured again after it. The GETs of log entries, whose size is unknown, do follow their progress ([22.4](bugs/22.4-replay-repeats-large-entries.md)).
