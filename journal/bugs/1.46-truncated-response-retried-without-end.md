# 1.46 An object whose every response is truncated is retried without end

Status: fixed

## Found by

An independent tester (a model) of the log and of leases.

## How it showed

After one flipped bit in its files, MinIO or SeaweedFS answered each GET of a chunk or an entry with status 200 and a truncated body.
A member with an empty disk never served, and `verify` did not end. Release 0.2 has the case of the chunk too.

## Cause

The fix of 1.12 took every truncated response for a fault of the link.

## Fix

Ten responses in a row that end at the same offset, while `cluster.json` can be read, make the object unreadable. The fallbacks of 1.12 then apply, and none takes it for damaged or missing.
Another offset restarts the count, so that a restore over a bad link keeps its progress. A member's record is covered by 1.45.

## Cost

One GET of `cluster.json` after each truncated response. A proxy that truncates at a fixed size now has the effects of status 500: two needless checkpoints, or a tool that ends with an error.

## Test

`truncatedresponse_test.go` in `internal/replica/recovery`, and `TestOnlyTruncationsAtOneOffsetMakeObjectUnreadable` in `internal/objectstore/retry`. The tests of 1.12 that failed reads are no damage include this error.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The four original cases on MinIO and SeaweedFS pass, and the three new tests fail without the fix. Cut responses with Content-Length or chunked encoding caused no damage verdict, deletion or short restore; cut responses with neither still count as damage, as in release 0.2.
