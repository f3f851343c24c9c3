# The last stalls of bounded apply

[bounded-apply-check.md](bounded-apply-check.md) left six cases in which a probe missed 250 ms, and two kinds of work that no limit counted.
Times are the probe's highest write latency in `BenchmarkProbeBesideCostlyRequests`. "VM" is one 8-core machine for three members, the store, the clients and the probe.

## A wrong guess: most misses were not where the sketch put them

On a quiet machine, the unchanged code met the target in every suspect case with 1 million keys. With 10 million it gave 1,376 ms beside 128 range
deletions, 2,261 beside grants and revocations of one ID, and 3,899 beside the deletion with `prev_kv`.

The VMs return freed memory to their host, so a first touch of a page is slow. Profiles of `Snapshot` and `RangeStream` there have 40-50% in `memclr`, `memmove` and
the set-up of new spans. That fits the unexplained 504 ms in `memmove` of the first journal entry.

With the gaps below in place, the VM still gave 1,802, 3,473 and 3,965 ms for range deletions, comparisons over deleted keys, and grants and revocations.
Profiles showed the steps of deferred deletions in 70-90% of apply, and not the costly requests:

| Cause | Change |
|---|---|
| A member proposed a `DeletionStep` (8,192 keys) when its *applied* position stood still for 50 ms. Slow apply looks like that, so each slow step caused more. | It checks the committed position. An entry with a client's command takes an ordinary step. |
| With more than 32 unfinished deletions, every entry wrote 2,048 keys: 92,000 a second at 45 entries, and more on a fast store | That step adds 24 to the debt for each key, and runs only while the debt is below half of the entry limit |

Together they gave 332, 120 and 116 ms. They were not measured apart.

## Rows that no member can count

The collector removes compacted rows, and Pebble drops removed ones, each at its own pace. A scan steps over both.

| Option | Outcome |
|---|---|
| Start the scan of a lease's attachments at a remembered first key | Not built. One put below the removed keys defeats it. |
| Skip by the lease's counts in the count tree | Not built. A result would depend on approximate counts, and a merged bucket can cover millions of removed rows. |
| Let the log pace the collector, and count the rows until then | Not built. Pebble keeps them for longer, at three steps each. |
| A replicated surcharge for some time after a compaction of many deletions | Not built. It needs an assumed rate of collection, and a record of deletions by revision. |
| The key lists of small ranges | Not built. A merge discards them just when Pebble has the most removed rows, and a miss of the head cache costs a seek anyway. |
| **The writer remembers spans of Pebble keys without a needed row, and seeks past them** | Chosen. It serves every scan of the writer, of keys and of metadata, and changes no result or charge. |

A *gap* comes from a scan that has wasted 32 steps, from a scan at commit of where the batch removed attachments, or from a survey of sparse buckets on the
collector's goroutine. Without the last two, the first scan would still be linear. A surveyed gap carries the revision of its deletions, and is used once they are compacted.
An insertion splits its gap, and uses up 32 of its steps, so a range that is filled again returns to plain scans.

Gaps alone left 2,081 ms (1 million keys) and 3,310 ms (10 million) beside comparisons over one live key in 250, just after their compaction.
A seek took 9 µs, during Pebble's compactions, and was charged as a step of 0.4 µs. So a live key now costs 16 in a comparison or a response.
That moves comparisons of more than 128 keys, and responses of more than about 60, out of apply.

A revocation that had to wait first counted up to 5,461 attachments. It now stops at half of its allowance.

## Request IDs

Clients choose the timestamps, so a bucket had no bound, and which buckets were in memory differed between members.

| Option | Outcome |
|---|---|
| Refuse an ID whose bucket is full | Not built. A client could fill future buckets, and others would be refused. |
| Load a large bucket over several entries | Not built. Its memory has no bound. |
| Charge every use of a bucket as a load | Not built. Ordinary entries use several full-size buckets. |
| **A record for each ID beyond 32,768, and a replicated set of the buckets in memory** | Chosen. A load has a bound, and the log decides when one happens, so an entry can limit them. |

The set is trimmed by distance from the date, because an order of use would need a write for each use. `Open` loads it: up to a million IDs.
A bucket's weight includes its bytes, and so the text of stored refusals. Like the charge of a retry, that must not change within a feature version.

## Snapshots and locks

- A snapshot gave up its turn to compress, so 300 used all processors. It now does so only while it sends. Its 4 MiB window became 512 KiB, and it reserves memory for its list of leases.
- The first scan of a lock's candidates took no turn.
- A tracker stays for a minute after its last call, and decoded all events of a revision at once. So a `Lock` on the prefix of all keys made the later deletions of that prefix
  load millions of events. It now scans again instead, and `Observe` reads the leader at that revision.

## Resuming watchers

Watchers already shared history ([member-capacity.md](member-capacity.md)), so only `BenchmarkResume` is new: real sockets, a check of each watcher's count of events, and other watches beside them.
50 watchers of 300,000 events receive 15 GB. The member's profile is 45% socket writes and 22% history reads, at 1.7 cores: the transport's pacing of bulk data sets the rate.

At first the benchmark's watchers shared a process with the store, and the other watch seemed to wait 250-630 ms. With the watchers in their own process it waits 30-48 ms.

## Measurements

`docs/request-cost.md` has the figures. The 32-core runs came after the gates for heavy callers, which also hold back the costly client. The VM runs above came before them.

- With a key at 16, the compaction case gave 315 and 1,638 ms on the VM, and 105 and 117 on 32 cores. On the VM, apply was busy for 45% of the time, and the three members'
  collectors and compactions wanted most of the 8 cores. That is the likely cause, but it was not confirmed.
- The 463 ms beside `RangeStream` is unexplained. It is the first case after the start, and its clients share a process with the store.
- Bulk loading fell from 162,000 to 33,000 puts a second. On a loaded machine, the commit of those gates took it from 77,000 to 12,000.
- The generator's long run had 6 seeds of 150 entries on 400,000 keys. Its worst entries touched 214,782 rows and 85 MB.
- `TestMeteredApplyDependsOnlyOnTheLog` passed 1,000 seeds, with buckets of request IDs small enough to fill and to drop.

## Left

- A count in a write transaction scans two buckets, and is charged 304. Merged buckets of sparse keys take a seek for each of their up to 512 keys.
- Gaps are lost at a restart. The survey finds those among the rows that are not yet removed; for the others the first scan pays, and the writer then flushes.
- A tombstone updates one node of the count tree for each 256 keys.
- A bucket of request IDs that was written below feature version 3 can have any size, for up to 20 minutes after the version is raised.
