# Bounding apply

## Problem

In 0.1.2 one legal request could kill or stall every member, and a restart replayed it:

| Input | Cause |
|---|---|
| DeleteRange with `prev_kv` and a request ID over 10 GB | Every member loaded each value, and its event kept it |
| 300 Txns of 100 `ignore_value` puts of 1 MiB | Events kept the copied values: 30 GB from a 544-byte entry |
| Replay of 5,000 compressible puts of 1 MB | Deliveries and prefetching were bounded by compressed size |
| 128 range comparisons over a million keys | 54 s of scanning in apply |

## Responses

Options for reading a response after apply, at the operation's own point:

| Option | Outcome |
|---|---|
| Reads at a (revision, subrevision) in the store | Not built. Counts, the head cache and range tombstones would all need the second coordinate. |
| **The revision before the command, under an overlay of the command's own earlier writes** | Chosen. The overlay follows from the request and the branches taken, so a retry needs only the response's outline and one revision. |
| Defer every response | Not built. Each compare-and-swap with a request ID would pin history for 10 minutes, and pay a second read. |

Small responses are still built in apply and stored whole. A differential test compares both ways on random transactions.

A Pebble snapshot would protect the read, but `Close` waits for snapshots and callers abandon results. So the collector has a second
floor instead. For retries it is replicated and stored in its own row, because the collector starts before the state is loaded. It does
not change the compacted revision, so clients and the quota see nothing. A `NOSPACE` alarm drops it, since compaction must then free space.
Local holds first expired by log time; the test with time corrections lost responses, so they count at most a second for each entry.

## Events

Past a limit the batch drops its events and returns one gap event, and watchers read history. Feature version 2 decided whether to
defer a deletion by looking at those events, so it now reads the event log if they were dropped.

## Range comparisons

`clientv3/leasing` guards a range of any size with `ModRevision < n`, so a plain limit would break it.

| Option | Outcome |
|---|---|
| Revision bounds in the count tree | Not built. Every put would update the tree, bounds go stale after deletions, and bucket boundaries differ between members, so the leftover scan could not be metered. |
| **The proposer scans, and apply checks the puts since** | Chosen. It covers every target and operator. The proof is a failing key, or none, for each comparison. It is void after 128 entries, which bounds the deletion events that the check steps over unmetered. |

## Deferral

| Option | Outcome |
|---|---|
| A replicated queue of commands | Not built. It needs storage, a limit of its own, and outcomes that outlive their batch. |
| **No effect, and the proposer proposes again** | Chosen. It has no state, and the client's deadline bounds it. It costs log bytes, so the backoff doubles up to 2 s. |

A limit for each entry alone lets full entries arrive faster than they are applied, so costly work is a debt that log time repays.
The first version repaid each entry's elapsed time. But a busy log's time stands still for a second and then jumps, so costly work got
about 220,000 of its 1,310,000 keys a second. Each entry now uses 1/64 of the unused time. A refused Txn first kept the debt for
values that it never copied: 3 refusals were answered in 2 s.

## What the generator and review found

- A count scans up to two buckets, and a range tombstone four. They were charged 48 and 128, and are now 304 and 512.
- Buckets were split only at commit, so a count after many insertions in one entry scanned them all.
- The eviction of request IDs after an idle period read every stored response of ten minutes.
- A count at an old revision visits no key, so pacing had to move into the store's loops.
- **Not fixed:** 40 keys of 256 KiB made 65% of a profile the decompression of one top-level index block, which a 256 MiB cache did not keep.
  Versions of one key share their whole prefix, so separators cannot be shortened. It needs a limit on keys, or another row format.
- **Not metered:** deleted rows between live ones (at most a bucket for each live key), and reloading a bucket of request IDs. Both differ between members.

## Measurements

`docs/request-cost.md` has the probe's figures. The run with 10 million keys waited 722 s for the host's CPUs. On another busy machine the
same size gave 103-201 ms, except 365 ms beside nested puts. The 504 ms beside 15 `ignore_value` puts is unexplained: apply takes 4-46 ms
for one such Txn, nearly all in `memmove`, and two other runs gave 141 and 150 ms.

`BenchmarkApply` at each release's newest feature version, in ns a command, three alternating runs:

| | 0.1.2 | Now |
|---|---|---|
| Without request IDs | 4,554, 3,483, 3,804 | 2,999, 3,635, 3,555 |
| With request IDs | 6,448, 5,813, 8,217 | 6,762, 8,658, 8,696 |

The generator's long run had 4 seeds of 150 entries on 400,000 keys. Its worst entry touched 203,596 rows and 50 MB.

## Compatibility

Twelve random logs of 60 entries at feature versions 1 and 2, with values of up to 1.4 MB and repeated request IDs, gave the same
hashes and final records as 0.1.2. Responses were compared for two of them, and were equal.
