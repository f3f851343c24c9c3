# 1.50 The last reads of members without the store can wait over 3 s

Status: open

## Found by

`TestDistantFollowerJoinsCoreThatHasLostTheStore`, when the identity check changed the schedule of its seed.

## How it showed

Seven of eight members lose the store, and the eighth is 25 ms away. Three seconds after the load ended, some of the seven still had an unanswered read, although they had every entry.
That happened on 8 of 40 seeds with the identity check, and on 6 of 40 without it, so the check is not the cause.

## Cause

Not found.

## Fix

None.

## Cost

Such a read is late or times out. No answer is wrong.

## Test

The same test searches seeds for a pending read, as an expected failure. Its limit on writes still applies to its original seed.
