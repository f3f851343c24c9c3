# A mirrored log on zonal stores

Times are p50 / p99 in ms. **Nothing here ran on a cloud store.** The figures under "The read barrier" and "Pacing" precede [the check after each answer](#an-emptied-survivor-1021), which adds 5 ms. "5 ms" is the development store or the simulated one, with a fixed latency.

## Problem

On a store at 20-80 ms a write is near its floor of about one PUT, so only a faster store helps. S3 Express One Zone is one, but an acknowledged write must outlive a zone.
The order of the log must still come from create-only PUTs, and a one-bucket cluster must not change.

## Two buckets

| Option | Verdict |
|---|---|
| A majority of three buckets | Racers with different bodies leave x and y in two buckets, and write-once objects cannot be corrected. It needs Paxos rounds under further keys, and the store no longer picks the winner. |
| Claim both at once | The same conflict (`BUG_CLAIM_BOTH_IN_PARALLEL`) |
| A mirror of every object | An estimated 4,000-5,000 further lines. On S3 Standard a chain takes 113 / 141, and across regions 178 / 214. |
| **A chain for `log/` alone, as in CORFU** | Chosen. Pins, checkpoints, records and the register stay in one bucket that survives a zone. |

A failover needs no seal. A member that has not read the register accepts entries only from the tail. If the tail survives, that is the deciding bucket. If the head survives, nobody claims in the tail, so it holds only copies.

The prototype gave the protocol a new error for a 412 of the head. Now the loser waits one round trip, looks in the tail, and copies the winner's entry if that is missing.
So `ErrExists` and `ErrNotFound` keep their meaning, and the chain is a decorator of `objectstore.Store` below `logstore`. `integrity` is unchanged.

## The read barrier

| Proof of a vacancy | Read, simulated | Verdict |
|---|---|---|
| The tail's 404 | | Stale in five of six runs of the prototype: a bucket that is cut off cannot refuse old members |
| The tail's and the register's | 7.5 / 12.4 in the prototype | There the register answered in 5 ms. Here it is in the slow bucket. |
| The tail's, and that of a flag in the head which precedes a failover | Not built; it would equal the row above | An emptied tail shows every position as vacant. Its marker would have to be read after the 404, which costs more than this saves. |
| **Both buckets'** | 10.5 / 15.3 | Chosen. It holds if either bucket is emptied at any moment. |

A position is vacant in both only until its claim reaches the head, so a read waits for every open position. **That misses the target of 8 / 14.** Probes of positions that have just opened trade the median for the tail:

| Oldest position probed | 0 | 2 ms | The one-bucket policy | 4 ms | 7 ms |
|---|---|---|---|---|---|
| Read | 10.8 / 15.0 | 10.1 / 15.3 | 10.5 / 15.3 | 9.7 / 16.1 | 9.8 / 16.7 |

If only the head has the entry, the read looks in the tail once more, and then copies the entry. Two immediate repeats exceeded the GET budget of members without peer links.
The first version never wrote during a read, and took the marker and the register as proof of the vacancy. A tail that had lost only its newest objects then gave stale reads.
The second kept that proof for a head that was late or a copy that failed, so that reads would continue. A gradual deletion of the tail under load gave 9-16 stale reads in each of four runs (10.25).
Now such a read fails and is repeated. So a member that cannot reach the head reads through its peers, and reads wait for the failover if an entry is stuck in the head. Keeping the proof for a head that seems to have failed was rejected: it seems so after each pause.

## Pacing

| | Positions a second | PUT/s | Write | Read |
|---|---|---|---|---|
| Unchanged: the 10 ms of a claim select two racers | 118 | 353 | 15.7 at p50 | 9.1 / 15.2 |
| One racer, at 0.88 of the budget | 207 | 414 | 13.9 / 16.8 | 10.5 / 15.3 |
| At 0.84, and with reads that copy | 197 | 395 | 14.0 / 16.8 | 10.7 / 14.8 |

The whole budget would be 470 PUTs a second, or $1,400 a month before any GET. `go test ./internal/log -run '^$' -bench Mirror -benchtime 1x` prints the current figures.

## On real processes

With the check after each answer, at commit f1ab563b. **The release's code was not measured:** it differs by the fix of 10.25 and by a threshold for a second racer between those of the two runs.

| Run | Second racer from a claim's p95 of | Host's withheld CPU time | Write | Read | Log PUT/s, GET/s | Dollars a month: log + `--store` | Zone lost with | No write for | Lease errors |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 36 ms | 1.1% | 25.3 / 46.6 | 21.8 / 42.0 | 391, 2,543 | 1,413 + 178 | Head | 0.60 s | 0 |
| 2 | Never | 0.2% | 24.1 / 34.8 | 20.7 / 31.2 | 390, 2,509 | 1,408 + 173 | Tail | 0.76 s | 0 |
| Target | | | 15 / 22 | 8 / 14 | | 1,600 | | 2 s | 0 |

No answer was wrong. **Both latency targets are missed.** These are the means on one member in run 2, in ms:

| | Queue | Gather | Store | Catch up | Apply and respond |
|---|---|---|---|---|---|
| Write | 2.7 | 1.7 | 18.5 | | 1.3 |
| Read | 0.5 | | 17.5 | 1.7 | 1.0 |

The bottleneck is three requests in turn, of 6.0-6.2 ms each on a store that sleeps for 5. That alone exceeds the write's target. The queue is half of the interval between positions, which the bill sets.
A read's own two requests take 12 ms, and it then waits for every claim that has reached the head. With only the survivor, which takes one request fewer, writes took 18-19 ms at p50.
The members used 14 of their 22 cores. Two options remain, and neither was built: the placeholders [below](#an-emptied-survivor-1021) for writes, and for reads a flag in the head that precedes a failover, which would give up the protection against 10.25.

In run 1 that member lost 211 races, against 11 in run 2, so the group had at times chosen two racers, which halves the rate of positions. The threshold is now 72 ms. The runs also differ in the host's load, so its gain is not isolated.

All 32,961 failed calls of run 1's zone loss were arrivals that the generator dropped at its limit of 50,000 in flight: the clients of silent members wait 2 s before they move. Run 2 had a limit of 400,000, as the script now has, and no failed call.

### The first version

`scripts/benchmark-mirror`, with seven members at the reference load and 1 GB, on a 32-core machine that also runs the store and the generator. No answer was wrong.

| Run | Host's withheld CPU time | Write | Read | Log PUT/s, GET/s | Dollars a month: log + `--store` | Zone lost with | No write for | Lease errors |
|---|---|---|---|---|---|---|---|---|
| 1 | 10% | 23.8 / 47.1 | 17.7 / 41.0 | 363, 2,456 | 1,342 + 238 | Head | 0.69 s | 0 |
| 2 | 1% | 19.2 / 30.0 | 15.2 / 26.1 | 407, 2,174 | 1,432 + 239 | Tail | 1.15 s | 0 |
| 3 | 5% | 20.0 / 36.4 | 16.0 / 32.5 | 408, 2,173 | 1,433 + 234 | Head | 0.71 s | 0 |
| Target | | 15 / 22 | 8 / 14 | | 1,600 | | 2 s | 0 |

**Both latency targets are missed,** by about 5 ms more than in the simulation. The members used 15 of the 22 cores that they share with the store. That gap was not profiled.
One bucket at 5 ms has a similar one for each request: 9.1-9.5 ms, for five members with four times the budget.
The runs with a lost zone had 34,000-131,000 failed calls, of which over half belong to clients of healthy members. Their kinds were not kept.

The bill was 4% too high, so two changes followed these runs: the share of the budget fell from 0.88 to 0.84, and a checkpoint is due after 16,384 entries instead of 4,096, which had been every 20 s.
**Their effect was not measured on real processes.** The first saves about $60 by the simulated rates.

The check of `cluster.json` beside each claim would have put the slow bucket back into each write. The markers replace it.

## Boundaries

| Option | Verdict |
|---|---|
| A seal, as in a move | Each member discards its memory, so each return of a bucket pauses the cluster for seconds |
| A command in the log that takes effect two segments later | A feature version, a routing table in the state and in manifests, and tools that cannot find an entry without replaying |
| A flag that members read after each pin | The boundary would rest on a listing of pins, which members release when they stop |
| **A create-only route for each segment** | Chosen. The store orders changes, as it orders entries. It costs one PUT and a GET by each member for 1,024 positions. |

Creating a route is always safe, so it needs no pin. Members do it 80 to 576 positions ahead, at a random distance, so that they seldom race. Keys sort the newest route first: the first plan, a bisection, took 40 slow round trips at a start.

The prototype let a new bucket survive only once it had a checkpoint. With checkpoints in a third bucket, that rule would only prevent the failover after which running members write one. So the entries
of a failed earlier chain are unreadable, never vacant, and the existing repair covers them. Entries are not copied to a returning bucket: a day's window has 18 million.

A one-bucket cluster gets the layout by a move. A boundary in place would need every such cluster to read routes, and a seal against release 0.3 anyway.

## Choosing the survivor

In the prototype any member named a survivor after 1 s, and in 6 of 30 partitions it was the bucket of the group that could not use it.

| Evidence | Verdict |
|---|---|
| Linked peers that can still claim | No help for an isolated zone, which looks like a cluster whose other members have died |
| A longer timeout for a minority | It only postpones the wrong choice on an idle cluster |
| Member records | Up to 30 s old |
| **Reports in the cluster's own prefix** | Chosen. The dead do not report, and no peer link is needed. Reports from a majority decide at once, and others after 2 s. |

Reports decide only when a register or a route is written. With a zone's bucket and three of seven members gone, the slowest simulated call takes 0.74-1.53 s in 12 cases.

## Checks

`model/mirror.pml` covers claims, copies, late PUTs, failovers, two boundaries, the loss of both buckets in turn, markers, a survey against a member record, and tombstones, in up to 3.5 million states. Each of 19 dropped rules violates a property.
With a read beside two boundaries it took 21 million states and 71 s, once, before replacements were added. It omits the reports and the listing across chains.

The simulation's seeds from 20,000,000,000 have three log stores, with outages, refused writes, bad links, splits, missed failovers, losses and replacements. Its oracle derives the log from the buckets' own changes.
Its lease scenarios halve the store's latency, because their bounds assume the duration of one claim: at 60 ms, members without peer links expired a lease late in 2 of 2,000 seeds.
140 one-bucket seeds have the same digests as before the change.

| Found by | Fault |
|---|---|
| Simulation | A marker that was read before its creation made a new chain look lost, and stopped the member. A check now counts only if it follows the reading of the route. |
| Writing the model | A survivor may be emptied once a later chain has checkpoints. A member that lags took it for an empty log, for as long as its last check lasted. Each answer of a survivor is now followed by a check, so a write takes 10 ms there too. |
| Unit test | A tool waited forever for the marker of a failed head, although the tail had every entry |

## An emptied survivor (10.21)

The first version accepted an answer if a check of the marker was at most 1.5 s old, and only a known survivor's answers waited for a later check. Its model assumed that a member which lags has read the register.
[The independent check](mirrored-log-check.md) broke that: a member paused between its two PUTs, the others failed over to the tail and left the chain, the tail was emptied, and the late copy decided the position again.
The second check found four more triggers: a loss just after the new checks, a fetch of the member's own late copy, an emptied head beside a tail that had missed a failover, and a replaced single store.

Any request may arrive arbitrarily late, and an emptied bucket accepts it. So only evidence from after the answer can show that the bucket was intact.

| Option | Write, read at p50 (simulated) | Verdict |
|---|---|---|
| A check of any age up to a limit | 14.0, 10.7 | Every limit has a longer pause, and a suspended machine's clock shows none |
| A later check only after a slow claim | As above | A lost response makes the member fetch its own copy, in a fast request |
| A lease: a recent read of the register, and a minimum time before a survivor is dispensable | As above | A clock would decide agreement |
| Pins keep a survivor needed | As above | A lost zone leaves its members' pins forever, and nobody chooses when a zone is lost |
| A placeholder for each position in the tail, which the copy replaces with `If-Match` | Not built; about as above | The PUT itself would prove the bucket intact. It costs a third PUT for each position, about $600 a month. |
| **A check after each answer** | 19.0, 15.7 | Chosen. `chain.execute` applies it to every claim, read and listing, and checks are ordered by a counter. |

That costs one round trip, and replaces the two checks beside each claim. Both markers matter, because either bucket may be the survivor without the member knowing (`BUG_CONFIRM_ONLY_TAIL`, `BUG_CONFIRM_ONLY_HEAD`). The register replaces a head that does not answer.

| Spacing of the checks that reads share | Probes | GET/s | Read at p50 |
|---|---|---|---|
| Half the latency | Full budget | 3,020 | 15.7 |
| Half the latency | Half | 2,120 | 18.3 |
| **The latency** | Full budget | 2,600 | 15.7 |

No marker shows a deletion that is still in progress: a directory bucket lists in no order, so `log/` can go first. That is a truncation by the operator, and gets the rules of one.
A member that has not seen the end of the log for 3 s already confirms each response against the retirement records. A chain with two checkpoints above it now counts as retired there, in audits and at a start, so the member restores.
`status` needs the earlier stores for 6 s after the boundary, which exceeds those 3 s. This case alone rests on a timeout, the same as a deleted entry in one bucket (`tail.pml`), and not even on that if `cluster.json` is deleted first.

The simulation (always so from seed 30,000,000,000) suspends a member within a claim, with its clock, and then empties the tail or deletes the chain's entries. Of 60 such seeds, 8 catch `mirror-trusts-earlier-check` and 6 `mirror-trusts-dispensable-chain`.
Without the rule in audits, 3 of 150 seeds stopped a member that had met its own late copy.

`TestMoveIntoAndOutOfLogStores` timed out in 2 of 5 runs on two cores of a fully loaded machine. A copy takes four requests for each entry, and at about 100 entries a second it barely outran the log.
With `--put-budget 40` it passed 5 of 5, but [that is a looser test](release-check.md), so it is unchanged ([1.92](bugs/1.92-starved-move-into-log-stores.md)). Sharing the checks between a command's copies would halve those requests, and was not tried.

## Commands and lost chains (10.20, 10.22, 10.23)

| Case | Before | Now |
|---|---|---|
| An earlier chain's only store is emptied, deleted or unreachable for 10 s | Unreadable, so `verify` and `move` failed and `history` retried | A gap, as for deleted entries in one bucket, but only if later entries exist. Otherwise it would look like the end of the log. |
| The survivor is emptied after the next route exists, before the log reaches it | Members waited forever | They stop, and commands report the loss |
| The end of the log is unreachable | Commands waited forever | After 30 s they read only checkpoints |
| A log store of a move's target fails before the activation | The guard of the register missed `cluster.json`, so a sealed move could never finish | The command fails over |
| Only the head has an entry | Commands took it for missing | They give members 2 s to copy it, and then read the head, as a starting member would. They wait for a slow head (10.24). |

Reading only those of the head's entries that a later one proves committed was rejected: `restore` would silently drop an acknowledged last entry.
