# 7.7 A stale read went back after a partly read RangeStream

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

The first chunk had a new value, and a later stale read on a lagging member returned the old one.

## Cause

Only the last chunk has a header, so the client never saw the revision.

## Fix

Members send the header in the stream's metadata too, the proxy passes it on, and the client reads it with the first chunk. A header in every chunk was rejected, because callers may take it as the mark of the last one. Members of 0.2 keep the bug.

## Cost

One metadata field for each stream of several chunks.

## Test

`TestFirstChunkOfRangeStreamRaisesMinRevision`.
