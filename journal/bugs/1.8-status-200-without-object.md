# 1.8 Any status 200 to a PUT counts as a commit

Status: fixed

## Found by

The project had recorded it. An independent tester (a model) reproduced it.

## How it showed

A gateway answered a claim with a bare 200 and stored nothing. The write was acknowledged and lost.

## Cause

The client looked only at the status.

## Fix

A response without an `ETag` counts only if a GET returns the same bytes, or a listing shows an empty object. Otherwise the outcome is unknown.
Refusing such responses outright would have broken members on the development store of release 0.2, which sends no `ETag`.

## Cost

None on a store that sends an `ETag`. On any other, one read for each PUT.

## Test

`TestStatus200WithoutETagNeedsTheObject` in `internal/objectstore`.
