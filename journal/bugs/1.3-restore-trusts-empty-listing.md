# 1.3 `restore --from` trusts an empty listing

Status: fixed

## Found by

An independent tester (a model) of the dependencies.

## How it showed

After one failed `open`, MinIO answered a LIST of `log/` with status 200 and no keys. `restore --from` exited with 0, and the copy had 0 of 100 keys.

## Cause

The end of a listing was taken for the end of the log.

## Fix

`logstore.Store.ScanPositions`, which all tools use, confirms the end with a GET of the next position. If that exists, it finds a vacant position by bisection, which also ends on a growing log, and lists again until the listing reaches it. It fails after five listings.

## Cost

One GET for each listing, and a few GETs and a LIST more if the log has grown meanwhile. None for members.

## Test

`TestEmptyListingIsNotTheEndOfTheLog` in `internal/ops/replay`.

## Independent check

An independent tester (a model) of the fix made the listing of the checkpoints empty too. The confirming GET then read position 1, which a restored or truncated log lacks, and the copy again had 0 of 100 keys.
A replay now confirms the end from its own position, and checks that the vacant position is not retired. Test: `TestEmptyListingsOfTruncatedLogAreNotItsEnd`.
