# 14.7 A member exceeds `--memory-mib` within its limits

## Found by

An independent check by a model, on unchanged programs.

## How it showed

With 330,000 leases, 3,000 TLS services and values of 1 MB, a member of 512 MiB used 643-759 MiB (`limits/leases-and-large-values-exceed-memory`). With 20,000 reads that waited for values, one of 256 MiB used 305 (`wipes/cold-reads-exceed-memory`).

## Cause

The parts of the budget added up to all of it without the leases, on the assumption that no pool fills. A read that waited for a value held a goroutine and an iterator, but no memory of any pool.

A heap profile showed a third cause. A TLS record is shorter than a full HTTP/2 frame, so the transport allocated a new buffer to join nearly every read to the one before: 100 MiB of the heap were that garbage, while each collection took 0.5 s.

## Fix

| Change; each adds to those above, one run each | Peak, MiB |
|---|---|
| None | 643, 742, 759 |
| The pools for requests and responses shrink by what leases, connections and streams hold beyond their part; reads [wait for a late collection](11.13-garbage-exceeds-memory.md) | 648, 677 |
| The transport joins reads in a pooled buffer, and large input waits for a late collection too | 446 |

**Wrong guess:** that the leases explained it. They take 90 MiB, and making room for them changed little until the garbage was gone.
A lower limit on leases was rejected: a member with many leases and few connections has the memory.

A waiting read now holds 24 KiB of the memory for requests, of which such reads leave half free. That case used 141 MiB.

**Cost:** beside very many leases and connections, the largest response falls to as little as a quarter. Under the load of the first case, more slow puts were reset than before.

## Test

`fit_test.go` in `internal/base/budget`, `TestFramesThatSpanReadsAllocateLessThanTheirSize` in `internal/api/transport`, and `TestWaitingReadsAreRefusedBeyondTheirMemory` in `tests/recovery`.
