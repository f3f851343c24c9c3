# 1.50 The last reads of members without the store can wait over 3 s

Status: fixed

## Found by

`TestDistantFollowerJoinsCoreThatHasLostTheStore`, when the identity check changed the schedule of its seed.

## How it showed

Seven of eight members lose the store, and the eighth is 25 ms away. Three seconds after the load ended, some of the seven still had an unanswered read, although they had every entry.
That happened on 8 of 40 seeds with the identity check, and on 6 of 40 without it, so the check is not the cause.

## Cause

A member without the store has one proof for a read: its token in an entry. A token never opened a position, because a probe is cheaper, and under a light load no peer offers its probes.
So a read whose token missed the last position, or that arrived after it, waited for the next write. The distant member only made a miss likelier.
On an idle cluster, every default read of such a member timed out.

## Fix

A member whose store is failing opens a position for its waiting reads, if none is open and a peer can claim it. It cuts a new token once the last has expired.
It still passes its first barrier by itself. A follower cuts no token, so one without the store depends on its parent's proofs, which it accepts only while it sees entries.

## Cost

One position for each round of such reads.

## Test

The same test, on 64 seeds, and `TestMemberWithoutStoreReadsThroughIdlePeers`.
