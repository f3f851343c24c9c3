# 4.4 Concurrent Leader calls or sorted streams deadlocked range reads

Status: fixed

## Found by

Independent testers (models) of client histories and of access control.

## How it showed

With no fault, concurrent `Leader` calls or sorted RangeStreams never ended, and range reads of their connection or member hung with them. `/readyz` passed.

## Cause

Both calls waited for a second reservation of response memory while they held a first: `Leader` for its fallback scan, and a sorted stream
for its read under the reservation of a chunk. Once the first reservations filled the share, every call waited for the others.

## Fix

`Leader` runs both reads under one reservation, and a sorted stream reserves no chunk. No other call reserves twice.

The wait for memory got no timeout. Without a nested wait it ends by itself, because a client that does not read is reset, and a timeout would fail large reads that only queue.
A heavy caller still waits for its read debts under its reservation. That wait depends on time alone, not on memory.

## Cost

None.

## Test

`TestLeaderCallNeedsOneReservation` in `internal/api/lock` and `TestConcurrentSortedStreamsAllEnd` in `internal/api` fail without the fix. `TestConcurrentAndCanceledCallsEndAndReleaseTheirMemory` covers every RPC; it passed before the fix too.
