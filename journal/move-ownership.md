# What a move may adopt, delete and send

## Problem

An independent model's check of 0.4 lost acknowledged writes through `move` in three ways without a fault of any store ([12.2](bugs/12.2-move-back-into-used-log-stores.md),
[12.3](bugs/12.3-repeated-move-leaves-head-incomplete.md), [12.4](bugs/12.4-new-prefix-inside-old-one.md)), and made it send 1.9 GB without progress ([12.12](bugs/12.12-move-never-copies-large-entries.md)).
The command took a cluster ID for an identity, a listing for a comparison, a URL for a bucket, and a count of requests for a bound.

## Which log store is this move's

| Option | Verdict |
|---|---|
| Adopt a store that has only a matching marker | No. A concurrent command of the same move fills it between the two reads, and a half-deleted store keeps its old bucket ID. |
| Derive the bucket ID from the move ID | No. A paused command could mark an emptied store with the ID that it had before, so it would count as intact. |
| **An optional `move_id` in the marker** | **Chosen.** A marker is never rewritten, and 0.4 ignores the field. A move that 0.4 began has `move-layout.json`, which names its buckets. |

`log-stores` adopts a store that is in one of this incarnation's chains or in its layout, has its `move_id`, or has no such field and no entry.

A paused command must not write in a target that the operator has deleted and reused. Each mutation follows a check of the reservation or the marker that is at most 3 s old. That costs two GETs a second for the target, and one for each log store.

## Resuming

| Option | Verdict |
|---|---|
| Trust a listing, and compare its last entry, as 0.4 did | A command that failed at a differing object passed when it was repeated |
| Compare every entry's trailer | Three requests for each entry, so about as slow as a new copy of small entries |
| Store the progress in the target | A further format, with late PUTs of its own |
| **List each store, and copy the last step again** | **Chosen.** A step is complete before the next begins, so only the last can be unverified. |

## Writing the target's log

0.4 wrote through the mirror: two PUTs in turn and two checks of the markers for each entry, and a failover if one store failed for half a second. The source has already decided each position, so before the seal
the command now writes both stores at once, and waits for a failed one. From the seal on it uses the mirror, because a failed store must not keep the cluster down.

## Overlaps

URLs neither show nor exclude an overlap. A probe object does, and needs only the permissions that the command has anyway. A log store that does not answer is compared by its name.
A walk up the parents finds the markers of replaced log stores, which the probe does not visit.

## Bytes in flight

| Option | Verdict |
|---|---|
| A fixed 16 MiB | By estimate it would limit the checkpoints of a large cluster, which 0.4 copied with 128 MiB in flight. Not built. |
| 4 s of a rate whose bytes and time both decay continuously | Failed the simulated link of 3 Mbit/s. Concurrent transfers end together, so their bytes met a time that had already decayed, and the timeouts were too short. |
| **The same, but the time since the last completion has its full weight** | **Chosen.** On simulated links of 3, 50 and 1,000 Mbit/s it ends within 1.25 times the link's time plus 3 s, and repeats at most 5% of the bytes. |

Each entry also counts 32 KiB. Without that, a starved host had several hundred mirrored writes in flight after the seal, and most timed out.

## Converging on a slow host

Two fault tests ran out of their two minutes on three shared cores, with up to 40% of the time withheld by the host. The first guess, from [1.92](bugs/1.92-starved-move-into-log-stores.md), was the mirror's checks.
Without them both tests still failed. Their traces showed three further causes:

- A round copied its checkpoints one after the other, for up to 18 s, while the log waited. They are now copied 16 at a time, and the log is followed meanwhile.
- A round of about 20 round trips never took under 2 s. Each round with few bytes that does not shrink now doubles the accepted duration, up to 8 s. Such a host has a longer pause, instead of no move.
- A window of 64 seals took four round trips, which barely outruns the members. It now takes two.
