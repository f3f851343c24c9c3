# 2.26 A repeated Lock was refused for space while it owned the lock

Status: fixed from feature version 3

## Found by

An independent tester (a model) of the API.

## How it showed

A Lock under a request ID succeeded, and a prefix quota filled. Its repetition got `ResourceExhausted`, and its caller held the lock until the lease ended.

## Cause

Each attempt keeps the key by a put of its own, which quotas and NOSPACE refuse.

## Fix

While the key exists, the repetition waits for its turn without a put. It then withdraws version 0, which no put has, so that no concurrent attempt's withdrawal can delete the key that it returns. Apply is unchanged.
If the other attempts fail first, the key goes, and the repetition needs space for a new one.

Below feature version 3 there are no withdrawals, and only a put keeps a released member from removing the key. The repetition gets `Unavailable` with the key's name there, which is an unknown outcome and no refusal.

Puts that bypass the quotas were rejected, because repetitions could add history without a bound.

## Cost

A local read and a withdrawal after such a refusal. If the repetition and all other attempts fail after that withdrawal, the key stays until its lease ends, as after a lost response.

## Test

`TestRepetitionWithoutSpaceKeepsTheKeyOnlyOnceItIsTheOwner` and `TestRepeatedLockIsNotRefusedForSpaceWhileItOwnsTheKey` in `internal/api`. The latter's case below version 3 is an expected failure.

## Independent check

An independent tester (a model) of the fix saw no second holder and no lost key, but 4 of 34,000 overlapping attempts got "session is expired" with a live lease.
Another attempt can delete the key just before the withdrawal of version 0. The repetition now checks the key after it, and starts over (`TestRepetitionWithoutSpaceNeedsANewKeyIfTheOwnerIsWithdrawnFirst`).
