# 14.2 With long keys, a wiped member takes one round trip for each block

## Found by

An independent check by a model, on unchanged programs.

## How it showed

With keys of 150 bytes and 150 MB, a wiped member served after 75 s and 1,373 GETs (`wipes/long-keys-delay-restore`). Release 0.3 took 3 s.

## Cause

Open replays the event log above the saved count tree. It fetched only the last 24 MiB together, which assumed 96 bytes for an event, and read the rest one block at a time.

## Fix

Open reads the saved revision first, and fetches exactly the events above it. The same case took 2.5 s and 54 GETs. Other serial reads got a read-ahead, and a start that still waits for single values falls back to a download at full speed: see [Slow links and unusual data](../slow-links.md).

## Test

`partial_roundtrip_test.go` in `internal/state/mvcc`, and `TestReplayThatWaitsForManyValuesDownloadsAtFullSpeed` in `internal/replica/recovery`.
