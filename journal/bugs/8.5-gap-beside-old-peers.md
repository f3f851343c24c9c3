# 8.5 A member waits 10 minutes at a gap beside peers of release 0.1.2

Status: fixed

## Found by

A review (by a model) of tests that had been loosened.

## How it showed

If those peers connected too late to supply a missing entry, the member waited for their next periodic checkpoint. The test upgraded a peer in that case.

## Cause

After a gap, a member only waited for a checkpoint, and release 0.1 writes none for a gap.

## Fix

If all running members are of release 0.1, the member asks them for the entry again after 5 s.

## Cost

None.

## Test

`TestEmptyMemberBesideRunningOnesNeverTakesGapForTail` in `tests/mistakes` upgrades no peer, and has a case with late peers.
