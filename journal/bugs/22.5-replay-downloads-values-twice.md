# 22.5 A replay that compares many values downloads half of the data twice

## Found by

An independent check by a model of the fix of [14.2](14.2-long-keys-delay-restore.md).

## How it showed

With 20,000 comparisons in the log and a link of 2 MiB/s, a member with 77 MiB served after 62-70 s and 117-121 MiB.

## Cause

Prefetches fetched most blocks one by one, while the background download fetched the same chunks whole.

## Fix

Once prefetches have taken a sixth of the data, the replay drops them and downloads everything at full speed. The same run took 49 s and 93 MiB.

## Test

`TestReplayThatNeedsMostValuesDownloadsThemOnce` in `internal/replica/recovery`.
