# 1.3 `restore --from` trusts an empty listing

Status: fixed

## Found by

An independent tester (a model) of the dependencies.

## How it showed

After one failed `open`, MinIO answered a LIST of `log/` with status 200 and no keys. `restore --from` exited with 0, and the copy had 0 of 100 keys.

## Cause

The end of a listing was taken for the end of the log.

## Fix

`Source.ScanLog`, which all tools use, confirms the end with a GET of the next position. If that exists, it finds a vacant position by bisection, which also ends on a growing log, and lists again until the listing reaches it. It fails after five listings.

## Cost

One GET for each listing, and a few GETs and a LIST more if the log has grown meanwhile. None for members.

## Test

`TestEmptyListingIsNotTheEndOfTheLog` in `internal/ops/replay`.
