# 2.26 A repeated Lock was refused for space while it owned the lock

Status: fixed from feature version 5

## Found by

An independent tester (a model) of the API.

## How it showed

A Lock under a request ID succeeded, and a prefix quota filled. Its repetition got `ResourceExhausted`, and its caller held the lock until the lease ended.

## Cause

Each attempt keeps the key by a put of its own, which quotas and NOSPACE refuse.

## Fix

While the key exists, the repetition gets `Unavailable` with the key's name, which is an unknown outcome and no refusal. A repetition succeeds once there is space.

Below feature version 5 it does not get the key at once. Without its own put, an attempt could return a key that a concurrent one then withdraws. Puts that bypass the quotas would let repetitions add history without a bound.

If the key is gone, the attempt consults its recorded outcome, as one with space does. So a released call gets `AlreadyExists`.
If the key was abandoned and another attempt has created the next one, that one decides. Before, such a repetition got `ResourceExhausted` even while the next key owned the lock.

## Failed attempt

From feature version 3, the repetition waited for its turn without a put. It then withdrew version 0, which no put has, so that no withdrawal could delete the key.
An independent tester (a model) got two holders from it. An attempt waited at feature version 2 on a member that paused. The version rose to 3, NOSPACE was raised, and the repetition succeeded on another member.
The paused member resumed, still saw version 2, and deleted the key by a Txn that compares the mod revision, which only a put changes. The next waiter got the lock while the first lease was alive.
The change was undone.

## Second attempt

That change is back, from feature version 5. A member of release 0.3 cannot apply that version, and no later release serves at version 2, so nothing deletes a key by its mod revision any more.
A repetition that fails after it has pinned the key leaves it until its lease ends, as a lost response does. It was not run on member processes again.

## Cost

One local read after such a refusal, and up to two commands if the key is gone.

## Test

`TestRepeatedLockIsNotRefusedForSpaceWhileItOwnsTheKey`, `TestRepetitionWithoutSpaceKeepsTheKeyOnlyOnceItIsTheOwner` and `TestRepetitionWithoutSpaceNeedsANewKeyIfTheOwnerIsWithdrawnFirst` in `internal/api`.
`TestRepeatedLockWithoutSpaceReportsTheOutcomeOfItsLastKey` covers released and abandoned keys.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- At ddd313e the original case returned the key, and about 34,000 overlapping attempts beside changing NOSPACE alarms showed no second holder and no lost key. Four got `Unknown` with a live lease; the two whose text was printed had `session is expired`.
- About 35,000 overlapping Lock and Campaign attempts beside NOSPACE, prefix quotas and pauses, at feature versions 2 to 4 and below 4 with a member of 0.2, gave no second holder. A member that paused across a raise from version 2 did give two holders (4 of 4 runs, a regression), and a released Lock that is repeated under NOSPACE gets `ResourceExhausted`.
- About 82,000 Lock and Campaign attempts beside NOSPACE, prefix quotas, pauses, outages and date steps, at feature versions 2 to 4 and beside a member of 0.2 that got no such calls, gave no second holder and no refusal of an owner. Repetitions of a released call got `AlreadyExists` 15,566 times and never `ResourceExhausted`, which 178 of 610 got before the fix.
