# 14.3 On a slow link, a wiped member repeats its transfers without progress

## Found by

An independent check by a model, on unchanged programs.

## How it showed

At 4 MiB/s, a wiped member with 181 MiB did not serve, while its link carried the database many times (`wipes/slow-link-stalls-restore`).

## Cause

It kept 32 MiB of ranged GETs in flight, each with a timeout of 2 s. They shared the link equally, so all timed out together. Whole downloads, `verify`, `restore` and the upload of a seed had the same fault with 32-64 MiB and 5-10 s, but their timeouts doubled, so they lost about half of the link instead.

## Fix

`retry.Window` admits each attempt, and sizes the bytes in flight by the measured durations. The timeouts follow those too. See [Slow links and unusual data](../slow-links.md).

## Test

`slowlink_test.go` in `internal/replica/checkpoint`, and `TestSlowLinkCarriesStoredResponsesOnce` in `internal/replica/recovery`.
