# Missing entries, second winners and refused writes

## Problem

In 0.1.2 a 404 under a pin was the tail and a 200 was the only winner. With position 50 of 143 deleted, an empty member
answered default reads at revision 49 and then filled the position. On Ceph 16 with versioning every claim won. A store
that failed PUTs and answered GETs counted as healthy, because any answer reset the one failure counter.

## What proves that a position committed

| Option | Result |
|---|---|
| Any later object | Wrong. Pipelining and crashes leave holes. As a planted bug it stops a member in seed 5. |
| A later object 64 or more positions above | Sound in every release, because none claims further ahead. Kept for format 1. It misses the last 63 entries. |
| The claimant's committed position and that entry's checksum | Chosen, as format 2. It costs about 8 bytes, placed after the batches so that the 75-byte fingerprint keeps its layout. |
| A checksum chained over all entries | It would also cover positions that no entry names, but must survive restarts and restores. Not built. |
| A state hash in each entry | One diverged member would stop all. |

## When to look

Looking beyond every 404 would double the probes. A member instead surveys the bucket at its start and after 3 s without
sight of the tail. The clock only adds a check. That leaves a window: an entry deleted within 3 s of its commit, before a
member without peer links has read it. A member record that is ahead then prompts a survey.

The survey lists the log above the member, which needed `ListAfter`. It runs beside the first pin, and the first probe is
repeated after it.

## Unconfirmed witnesses

A record or a peer can be wrong, and if the newest entries are gone the store cannot tell. Stopping on one witness lets one
member stop all; ignoring it loses writes silently. The choice differs by who is asked. A serving member ignores a lone
record, and a lone peer after 5 s. A starting member refuses, which stops nobody that serves, and names the record.

Two wrong guesses, both about letting a *serving peer* overrule the record:

1. Any heartbeat with `canClaim` and a lower position counted. Two starting members overruled the record for each other.
2. With that fixed, seed 7301485 of the simulation filled a committed position: a heartbeat delayed by the network looked
   like a serving peer below the record.

The rule was removed. The selection of records already omits one that serving members' records contradict, with no peer link.

## Second winners

The store's own responses stop a member at once. A peer's announcement only suspends commits while the member reads the
object and repeats the self-test. The GET alone is not enough: it shows the last writer its own entry.

The periodic self-test is two PUTs of a fresh key. With a fixed key, a late DELETE between the two looks like an overwrite
(`BUG_REUSE_SELF_TEST_KEY`). A 412 to a claim postpones it, so a busy group sends none.

## Refused writes

Folding the write stall into `IsStoreReachable` fixes readiness, the leader emulation and the metric in one place. The stall
must outlive the batches, which expire after 10 s, so a stalled member opens an empty position to learn that it has ended.
The first version logged failing PUTs as an error after 300 ms, which every fault test rejected. It is a warning.

## Other faults that the new tests found

- A member that was not a racer read its own write from a deleted prefix and acknowledged it (3 of about 7,000 seeds). Only
  claims checked `cluster.json`. Reads of entries now do too.
- With the older `retired/` markers expired, the pin of a later segment ended the log before it met the gap, and the member
  restarted forever without a log line. The log now stops at a retired segment only when it reaches it.
- `missing.pml` with four positions has 99,586,460 states and no violation. It is checked with three.

## Cost

`go test ./internal/log -run '^$' -bench SimulatedLatency/default/before -benchtime Nx`, on simulated time, seeds 0 to 3:

| | PUT/s | GET/s | Write p99, ms | Read p99, ms |
|---|---|---|---|---|
| 0.1.2 | 225.0 | 721.8-722.2 | 71.2-72.1 | 63.0-63.8 |
| With the guards, and the other changes to the log since | 225.0 | 721.8-722.2 | 71.7-72.1 | 63.4-63.7 |

Seven idle members add 0.07 PUT/s for the self-test, 0.7 GET/s for the last entry and 0.7 GET/s for the identity check that
follows it. By arithmetic that is $2.30 a month.
