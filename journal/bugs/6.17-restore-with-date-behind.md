# 6.17 A restore starts too low if the store's date is behind

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

With the date 30 s behind, a second restore started 3.6 million revisions below the first.

## Cause

The start revision came from the store's time alone.

## Fix

It comes from the later of that and the host's time. The restore waits until both have passed it, or warns if they differ by more than a minute. If both clocks are behind, nothing can show it.

## Cost

A restore takes at least the difference of the clocks plus 1 s.

## Test

`TestRestoreStartsAboveEarlierOneIfStoreDateIsBehind` in `tests/undo`.

## Independent check

An independent tester (a model) of the fix restored twice from a restored cluster, before and after its first write. The second copy started 10⁹ below the first.
The revision came from the host's time, but the seed's log time from the lagging estimate of the store's, so the cluster seemed ahead of the clock.
Both now come from the same instant, unless the clocks differ by more than a minute. Test: `TestRestoreOfUnusedRestoredClusterStartsBelowLaterRestore`.
