# Replays that share a link

## Problem

Each member that was behind downloaded every entry itself. Eight on a link of five times the log's rate each got less than that rate, so none caught up ([10.41](bugs/10.41-replays-share-a-link.md)).
Members do not know which of them share a link.

## Options

The times are simulated, for one seed, with a link of *k* copies of the log.

| Option | Result | Verdict |
|---|---|---|
| Unchanged | No configuration below ended in 180 s | |
| Turns, the smallest lag first | Each turn lets the other lags grow by *k* / (*k* - 1). By arithmetic, four members with lags of 16-52 s need 114 s at *k* = 3. | Only as the fallback |
| The same, and members within 256 entries take the downloaded ones from the peer | Eight members at *k* = 5 ended in 16-36 s. At *k* = 1.5, 2 and 3 not all ended in 180 s, with entries so small that request headers took much of the link. | No |
| **The largest lag first, and the others join as it reaches them** | One pass serves all. With larger entries: 8-28 s for eight members at *k* = 5, 59 s for those four at *k* = 3, 25 s for eight at *k* = 2, and 45 s for four at *k* = 1.5. | **Chosen** |
| A replay from a peer's disk | Members keep state, not the log | No |

Eight real members at *k* = 5 served after 9 s. Before, none did after 90 s.

## Rules

- A replay is *slow* if it advances less than 1.5 times as fast as the log for 2 s, and apply was not what held it back. Only then does a member send reports, once a second. Other replays, and members of 0.4, take no part.
- The first 2 s do not count. The frontier jumps to the tail in them, which made every replay look slow.
- A slow replay yields to one that is further behind, unless that one loses ground while it gains.
- A member that cannot keep up with a peer's entries goes last from then on, and such members take turns. Otherwise two would alternate for ever.
- So does one that loses ground for 4 s while no peer replays. The others had kept yielding to it: beside a member whose own link carries half of the log, four at *k* = 3 did not end in 180 s on 3 of 24 seeds. They now end in 11-44 s on all 24.
- A member has a trial at once when its source first gets out of reach, because the source may only have passed entries that both hold. Four members at *k* = 1.5 did not end in 180 s on 3 of 12 seeds. They now end in 28-57 s on 11, and in 155 s on one.
- A suspension ends when no peer replays, or in a trial after 2-4 s for each slow replay, and at least 12 s. That time doubles with each failed trial, up to 1-2 minutes. A member whose trial is fast enough simply goes on.

## Links that are not shared

At first every suspended member paused. On 35 machines, eight followers with links of their own were slow together while the log ran at 210 positions a second, and some then committed nothing for 14 s.

Now the continuing replay measures what the pause gives it. If its bytes per second have not risen by half within 4 s, it reports that its link is its own. The others then download again, but stay suspended, so that none yields to another.
While it is slow, it repeats the test when its rate falls by a third, and after 15 s, 30 s and then each minute.

| Option | Result | Verdict |
|---|---|---|
| A member ends its first suspension unless the continuing replay doubles its speed within 4.5 s | Six members stayed suspended all the same. Probably each then yielded to the next one. | No |
| Suspended members download while their latency is low | Not built. A member with little memory has 8 GETs in flight, so it builds no queue that the others could see. | No |
| The test, with entries per second and a factor of 1.3 | Pauses of up to 32 s remained | No |
| With bytes and a factor of 1.5 | Up to 13 s. The first period has a low rate, so the next one looked like a gain. | No |
| Also without the first period | Up to 5 s, but eight members at *k* = 5 ended in 19-41 s. Trials began after 4 s, and slowed the continuing replay. | No |
| **Also with the first trial after 12 s** | Below | **Chosen** |

| Simulated | Before | Now |
|---|---|---|
| Six members on separate links, in 60 s, two seeds: the longest pause at *k* = 0.8, 1.2 and 1.4 | 32, 13 and 10 s | 4, 5 and 3 s |
| The most seconds that one of them spent without an entry | 49, 29 and 25 | 13, 15 and 7 |
| One link, 12 seeds: eight members at *k* = 5 end in | 14-22 s | 12-24 s |
| Eight at *k* = 2 | 14-27 s | 16-23 s |
| Four at *k* = 3 | 40-118 s | 36-51 s |
| Four at *k* = 1.5 | 33-76 s | 30-41 s |

## Cost

Each test pauses the other slow replays for about 4 s. Turns begin 2 s later than before. Beside a member that cannot end, four at *k* = 3 end in 13-47 s instead of 12-37 s (eight runs).
If the continuing replay shares its link with any of the others, all of them pause, as they cannot tell which.
Without peer links nothing changes: each replay still needs its own copy.
