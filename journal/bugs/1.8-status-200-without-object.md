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

## Independent check

An independent tester (a model) of the fix found that a gateway's maintenance page with its own `ETag` still counted as a commit.
Now a response needs the read unless its `ETag` is the body's MD5, or it is empty and has an `ETag` of at least that length, as for an encrypted object. A gateway that imitates that is not detected.

## Cost

None on a store that sends such an `ETag`. On any other, one read for each PUT.

## Test

`TestStatus200WithoutETagNeedsTheObject` in `internal/objectstore`.
