# 1.23 AccessDenied inside a status 200 is retried

Status: fixed

## Found by

An independent tester (a model) of the dependencies.

## How it showed

Without `s3:DeleteObject`, a starting member waited for the network instead of exiting with the cause.

## Cause

DeleteObjects reports a denial for each key with status 200, and only the status was classified.

## Fix

The code `AccessDenied` is a denial at any status.

## Cost

None.

## Test

`TestAccessDeniedInsideStatus200IsPermanent` in `internal/objectstore`.
