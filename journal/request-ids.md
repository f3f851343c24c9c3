# Request IDs and batch deduplication

## Problem

A retry on any member must take effect at most once and return the first response, with no time limit on the first
promise. Every member applies every write, so whatever an ID costs comes off the write capacity of the cluster.

## What is remembered

- **UUIDv7.** One floor, 10 minutes behind log time, both evicts responses and refuses IDs by their own timestamp. An
  ID is always either remembered or refused. One that is more than 10 minutes ahead is refused too, or it would stay for long.
- **Any other ID.** Its response is kept for 10 minutes. A record under its SHA-256 stays for good and counts 64 bytes
  toward the quota. A late retry learns the revision, with the code `AlreadyExists`.
- **Refusals** such as "lease not found" are remembered. Otherwise a delayed first attempt could succeed after the client
  has seen the retry fail. Permission errors are not, because clients retry them with a new token; nor is NOSPACE, because
  remembering it would grow a full store.
- **The user** is part of the record and not of its key. With a key per user, a retry across `AuthEnable` would run twice.
  A retry passes the current permissions before it gets a stored response.
- **The payload** is compared by a 64-bit hash of its encoding. Two things would make honest retries differ. A random lease
  ID is therefore chosen by apply, from the running hash. Password hashes and token keys are left out of the comparison, so
  reusing an ID with only another password is not detected.

Members that did not propose a command build no response, unless it has an ID. They then build it up to the same size
as the proposer, so all agree on whether it is stored: 2 MiB of keys and values for a request, and 32 MiB for an entry.
The first version had no limit per entry. A few thousand 60-byte transactions that each read a 1.5 MB value would have
exceeded Pebble's 4 GB batch on every member. A larger response still reaches the first attempt.

## Storing responses

The first version wrote one Pebble record per request: a lookup that misses, a write, and a delete ten minutes later.
That took apply from 130,000 to 52,000 writes/s.

| Option | Result |
|---|---|
| One record per request | Simple, and too slow. |
| Every ID in memory | 54 million IDs at ten times the reference load, and a long start. Not built. |
| **Chunks, with a cached index** | Chosen. |

IDs fall into buckets of 100 ms by timestamp. All that one entry adds to one bucket is one record. A bucket's index
is loaded when it is first needed, and the least recently used ones are dropped above a million IDs. Clients with
correct clocks use only the newest buckets. The trade-off is that a late retry, or a client whose clock is far off, loads a bucket.

`go test ./internal/state -run '^$' -bench Apply -benchtime 800000x`, in writes/s. The mix is 60% puts, 30%
compare-and-swaps and 10% deletes on 200,000 skewed keys with 1 KiB values, without `Prefetch`. The versions ran alternately
on a shared 32-core AMD EPYC machine with a load average near 100, so only the ratios mean much.

| Run | One record per request | Chunks | No request IDs |
|---|---|---|---|
| 1 | 49,608 | 64,782 | 86,358 |
| 2 | 49,737 | 77,166 | 81,847 |
| 3 | 42,197 | 89,869 | 118,499 |
| Allocations per write | 15-16 | 6 | 3 |

In the profile, about two thirds of apply is now the store's `Put` and `Commit`. IDs that are not UUIDv7 still cost a
lookup and a write each.

## Batches

The log may hold a batch twice, and a proposer's sequences arrive reordered and with permanent gaps, so a high-water mark
is wrong. A record per batch would be 700 writes and deletes a second. The set is instead a sorted list of runs of
consecutive sequences, each with the latest expiry of its batches, in one record per commit. A run is dropped once log time
passes that expiry, and an expired batch is skipped before the lookup. Seven healthy members take about seven runs.
