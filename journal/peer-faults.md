# Faulty peers and links

## Problem

In 0.1.2 one late, throttled or cut-off member slowed all others, and groups that could not hear each other sent up to
seven times the PUT budget.

All figures are simulated: seven members, 150 writes and 150 reads a second each, a store at 20-80 ms with the delay before
the commit unless marked *split*, 20 s after 5 s under the fault. Latencies are the healthy members' write p50 / p99 in ms.
Equal configurations differ by about 3 ms at p99. Nothing here was measured on real machines.

    go test ./internal/log -run '^$' -bench PeerFaults -benchtime 3x

| Fault | Before (e97095a, one seed) | PUT/s, GET/s | Now (three seeds) | PUT/s, GET/s |
|---|---|---|---|---|
| None | 41 / 73 | 225, 713 | 42 / 73 | 225, 696 |
| One member's links add 15 ms | 51 / 85 | 225, 713 | 42 / 72 | 225, 696 |
| A tenth of its messages are 200 ms late | 50 / 132 | 225, 763 | 43 / 74 | 225, 695 |
| One link is cut | 64 / 171 | 281, 851 | 42 / 71 | 225, 697 |
| One member keeps one link | 125 / 260 | 1,181, 2,440 | 43 / 71 | 225, 696 |
| 503 for one member | 393 / 734 | 7, 615 | 42 / 72 | 225, 601 |
| The 20 s after that ends | 51 / 593 | 143, 676 | 42 / 72 | 225, 681 |
| 503 for a fifth of all requests | 377 / 728 | 7, 36 | 288 / 648 | 10, 35 |
| 70% of all requests fail | 102 / 348 | 342, 715 | 74 / 363 | 321, 697 |
| One member is cut off | 64 / 210, itself 533 | 198, 447 | 53 / 86, itself 86 | 224, 1,002 |
| Three and four | 160 / 470 | 886, 1,540 | 53 / 89 | 224, 1,004 |
| Three and four, cut in one direction | 122 / 231 | 1,214, 2,270 | 53 / 87 | 224, 1,002 |
| The first 20 s of three and four | 158 / 477 | 813, 1,392 | 55 / 639 | 232, 1,006 |
| The 20 s after they are joined | 43 / 104 | 208, 622 | 43 / 81 | 207, 656 |
| The 20 s after the three die | 44 / 136 | 209, 360 | 43 / 191 | 207, 397 |
| Two, two and three | 171 / 504 | 1,846, 3,475 | 65 / 102 | 224, 1,002 |
| All cut off | 234 / 524 | 216, 1,728 | 117 / 200 | 167, 1,001 |
| A chain: each hears only its neighbours | 173 / 481 | 1,892, 3,619 | 100 / 234 | 276, 509 |
| Three without the new messages, and four | 160 / 447 | 1,007, 1,822 | 130 / 606 | 272, 1,429 |

Three rows are worse at p99. Entering a schedule takes a second or two, with writes of up to 1.2 s. A dead group's positions are
filled as holes for half a second. Groups that cannot follow a schedule no longer buy latency with four times the budget.
With a split delay, a cut-off member gives the others 60 / 99 against 34 / 63, which is 1.57 times.

## Each change alone

The result with one change removed, two seeds.

| Removed | Fault | Before the commit | Split | With it; split |
|---|---|---|---|---|
| Racers do not wait for a late peer, and the next row | Late member | 52 / 89 | 45 / 84 | 42 / 72; 34 / 63 |
| A late member stops racing | Late member | 44 / 95 | 35 / 85 | the same |
| Missing batches come from a racer | Late messages | 48 / 129 | 40 / 125 | 43 / 74; 35 / 83 |
| Two members repeat an erratic peer's announcements | Late messages | 43 / 108 | 38 / 138 | the same |
| Forwarding | Cut link | 59 / 283 | 39 / 175 | 42 / 71; 33 / 60 |
| A throttled member stops racing | 30% 503 for one | 42 / 73 | 35 / 68 | 42 / 73; 34 / 65 |
| The schedule | Three and four | 142 / 880 | 136 / 803 | 53 / 89; 59 / 101 |
| Its phase correction | Three and four | 66 / 108 | 131 / 221 | the same |
| The finder sends a foreign entry to its group | Three and four | 64 / 100 | 67 / 101 | the same |
| A single member sends three claims | Cut-off member | 58 / 92 | 62 / 100 | 53 / 86; 60 / 99 |

- Not waiting for a late member was not enough: it still won a fifth of the races, and the others heard of those wins late.
- The median slowdown gives the whole gain under 503. The throttled member leaves the races so that it can report the group's
  slowdown, because 0.1.2 adopts the largest that it hears.
- A batch is never returned to the member ID that proposed it. A copy of a process could otherwise obtain the original's token,
  and two claims could have one fingerprint.

## The budget

Three token buckets in each member bound the positions that it races for, its other claims, and its repeated GETs. The
simulation checks every window of 5 s, and `ignore-request-limits` is the planted bug. What failed on the way:

| Attempt | Failure |
|---|---|
| One bucket for all of a member's claims | Rejected by arithmetic: a member alone in its zone races for two thirds of the positions or more |
| Only retries are limited | In a chain, members joined the openings of several groups: 647 PUT/s |
| Every repeated GET is limited | A member beside a foreign claimant fell 500 positions behind, and its writes expired. The first GET after a position is known occupied is free |
| That GET is always free | Replay read most positions twice, which the property found |
| The share follows the number of classes | Three members each saw two classes, and sent 1.63 times the budget. It now follows all groups seen |
| The share of retries follows the claimants seen | Members whose PUTs fail or lose leave no entry, and four members sent 1.9 times the budget. It now follows the members known |
| A lost race is retried at once if the bucket allows | The retries took the tokens of holes: a p99 of 1,649 against 763 for three and four. It remains for a log that is not busy, where it gives 113 / 380 against 138 / 470 |

The property also found that polls of the tail were unlimited on a fast store, and that members without peers each took a fifth of the probes.

42,000 further seeds gave 21 violations, and the seven that were examined had two causes. PUTs exceeded the budget in the case of the
retry share above. GETs exceeded it because members outside a schedule kept their probes while its polls spent the whole budget, and because the second GET of
a foreign entry was charged to nobody. Polls now get 3.6 times the PUT budget instead of 4, probes slow down by 8 beside a schedule and by 2 beside
other foreign claimants, and that second GET is charged to the probes. The tables above precede this change. After it:

| Fault | Write p50 / p99 | PUT/s, GET/s |
|---|---|---|
| One member is cut off; three and four | 54 / 87 | 224, 903 |
| The first 20 s of three and four | 56 / 465 | 233, 899 |
| All cut off | 117 / 196 | 180, 900 |
| Three without the new messages, and four | 131 / 569 | 269, 992 |

## The schedule

Residue classes held through entering, leaving, a group's death and one-way links. They need three agreements without messages.

| Question | Options | Choice |
|---|---|---|
| Which groups exist | Claimant IDs do not show which belong together. A new entry field needs a new format | An empty, expired batch, which 0.1.2 skips |
| When a position is due | The store's date has a resolution of a second. Advancing to the earliest entry seen leaves a skew of one fast PUT, by arithmetic | Groups publish their wait for foreign entries, and correct by the difference |
| When to run it | At one threshold of 8 or 20 entries a second, a load near it entered and left repeatedly: p99 540-640 against 240-310 before | Start at 16, keep from 4 |

- Two, three and four racers gave a cut-off member's peers 60 / 88, 53 / 86 and 52 / 88 (split: 62 / 95, 60 / 99, 63 / 106).
  A fifth more requests gave 52 / 84 (60 / 95), which did not seem worth leaving the normal budget.
- An entrant first started at the end of its lead, which left 24 holes and made other groups time out. It starts at the tail.
- A minimum lead for entrants changed nothing, and was removed.
- With all members cut off and one write a second each, bursts start a schedule now and then: 119 / 333 at 78 PUT/s, against 92 / 311 at 13.
- `contention.go` stays. A group needs the lead to get its first marker into a busy log, and 0.1.2 follows no schedule.
- Sending an isolated member's clients elsewhere was not built: that member now writes as fast as the others.
- The review's inboxes, in which small groups store batches for one group to poll, had a p99 of 159 in its model, and were not built.

## Deleted

Commit e97095a has all of these.

| Mechanism | Finding |
|---|---|
| `IsSerial`, `RacerCount`, `DisableBarrierTokens` | They served the tables of `append-strategy.md` and `read-barrier.md` |
| The early GET | Probes of open positions do its work. It was not measured alone |
| At most four racers above 10 MiB/s | Five racers on congested links at 3x gave 92 / 129 against 87 / 125 (`-bench CongestedLinks`). Four now race if most peers take over 10 ms to propose, which gives 88 / 125. On quick links five race at any load, up to 96 MiB/s of uploads |
| A takeover waits 30 ms longer above 10 MiB/s | It waits twice the measured delay of proposals. With double delay, 118 / 182 against 121 / 188 |
| Fingerprints above 640 KiB/s | They apply once the mean entry exceeds TCP's initial window |

## One racer on a fast store

Two racers set the interval to 8.9 ms, so a sequential client on a 5 ms store waited for the pacing. If slow PUTs are shorter
than that interval, one member races, and a retry is the hedge.

| 5 ms store | Two racers | One |
|---|---|---|
| One sequential client, p50 / p99.9 (`-bench SequentialWrites`) | 8.8 / 13.5 | 5.6 / 16.2 |
| Full load, p50 / p99 / p99.9 (`-bench SimulatedLatency/fixed-5ms`) | 10.8 / 15.4 / 15.8 | 8.7 / 11.3 / 18.9 |

## On the VMs

[The performance page of that time](earlier-figures.md#faulty-peers) has one run at 1x. In the steady state every fault met its target, and groups of three and four had a write p99 of 108 and 114
against 464 before. The load's worst second had a p99 of 1.2 s, which fits the simulated time to enter the schedule. Late messages and status 503 were only simulated:
the development store fails one client with status 500.
