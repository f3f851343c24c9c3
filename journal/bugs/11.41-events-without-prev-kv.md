# 11.41 Events without `prev_kv` during downloads

## Found by

An independent check by a model, on unchanged programs.

## How it showed

In random faults during downloads, with a compaction every 5 s, 10 of 142,711 events had no `prev_kv`. Later runs showed the same.

## Cause

No fault. An event lacks `prev_kv` on three paths: a read of history at the compacted revision, an event from memory whose previous row the collector has removed, and a watch that began at the compacted revision. Each requires that the member has compacted at or above the revision of the event, and etcd omits it then too. A failed fetch is an error on every path, and the watcher repeats it. That delay is why downloads make it more frequent.

## Fix

None.

## Test

`TestPreviousValueIsMissingOnlyAfterItsCompaction` in `internal/state/mvcc`.
