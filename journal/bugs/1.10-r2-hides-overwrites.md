# 1.10 R2's rate limit hides overwrites from the self-test

Status: fixed

## Found by

The project had recorded it, and an independent tester (a model) reproduced it on real processes.

## How it showed

With the preset `r2`, a member acknowledged writes 120 s after the store began to ignore `If-None-Match`.

## Cause

The second PUT of the test followed the first at once, and always got status 429.

## Fix

After a conflict, the PUT is repeated 1.2 s later.

## Cost

One more PUT for each self-test on such a store.

## Test

`TestSelfTestFindsOverwritesBehindRateLimit` in `internal/log`.
