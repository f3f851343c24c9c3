# A member that cannot keep up, and stale reads in an outage

## Problem

With its disk stalled, a member of 0.1.2 applied nothing for 37 s, stayed ready, kept `hasleader` watches open and logged nothing. With the store paused
for 20 s, 27 of 34 stale reads were refused, because calls that waited for the store held the in-flight limit.

## Leaving service

The member stops its `api.Server` and starts another later. `clientv3` balances over every endpoint that accepts a connection and ignores the gRPC health
service, so only a drain and closed connections move it. Answering `Unavailable` would fail its share of the writes, which are not retried.

| Evidence that others keep up | Verdict |
|---|---|
| None | A costly entry, or disks that are all slow, would take every member out |
| A new peer message | Members of 0.1.2 do not send it, and two members could each rely on the other's stale report |
| The positions in the records | They are up to 30 s old at a low write rate |
| A mark in the own record, then a listing (kept) | The store orders the marks, so the last of any members that decide together sees them all. The log's group size excludes crashed members |

The mark goes out at 1 s of lag and the decision falls at 3 s, so with a common cause all marks exist and nobody leaves.

Found while testing with a frozen file system:

- A log whose apply is stalled soon stops committing, so "committed less applied" stays small and named the network as the cause. The cause now follows how long committed entries have waited.
- For the same reason a stalled member without healthy peers reports the store as unreachable. It serves stale reads, but `/readyz` fails.

By reading, Pebble's `Metrics` can wait for a write of the manifest, and the member's record includes it. That figure now has a timeout, or the mark might never be written.

## Stale reads

They have their own slots. That was not enough for a client with one connection: its waiting writes took its 20,000 streams or its request memory
(`TestStaleReadsWorkThroughStoreOutage` fails both ways without the rule below). Reserving half of each at all times would refuse a bulk loader that now only waits,
so the rule applies only after 0.5 s without a completed call.

## Wrong causes in the log

A member that was resumed after a pause logged `cannot keep up`, and blamed its disk. Detecting the pause would have covered neither a partition nor a stall
that has ended, so the member now looks at its backlog: while that reaches new minima, it is catching up. In the final run on VMs, resumed members logged that four times, and the other message
came only with a frozen or capped disk, or a capped link. That message is now a warning, because a starved test machine produced it on healthy members.

A stall of 300 ms logged that the store does not accept writes. A longer threshold alone would still fire after a pause of the process, or while
a member leaves the races to its peers for 5 s. The message now needs a second PUT, sent at least 1 s after the first, that has also had no answer for 1 s.

## Sending an isolated member's clients elsewhere

A trial build left service after 1 s without peers. Seven VMs at 1x; one member was cut off from its peers for 20 s, once for each variant.

| p99 of a stock client from 3 s on, ms | Write | Read |
|---|---|---|
| No fault | 96 | 71 |
| The member goes on serving | 113 | 112 |
| It sends its clients away | 130 | 115 |

It did not pay, and was not kept: the other six take over its load, and their latency did not return to that without a fault. Why was not examined. Clients with only that
endpoint would also lose all service. In both variants all members' writes stalled for 1.2-1.8 s at the start of the cut.
