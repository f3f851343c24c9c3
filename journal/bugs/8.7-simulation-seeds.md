# 8.7 Two unexplained simulation seeds

Status: partly fixed; an attempt at the rest failed

## Found by

The simulation, at release 0.2.

## How it showed

Seed 1031001373 reported that the members did not follow one core within a minute. In seed 52000681, clones exceeded the PUT budget.

## Cause

The first was a fault of the check, as its trace shows. All eight members followed one core of three. The record of one was deleted at 16.83 s and written again at 16.89 s.
A follower listed the records in between, and its next listing was due 60.25 s later. Its group size, which is capped by the peers that it knows, stayed 7.

In the second, processes with one member ID neither hear nor count each other, so each spends the whole budget until the registry gives it another ID.

## Fix

The check now requires the core to count all members, the followers of all parents to add up, and each member to count all that it knows. Release 0.2 passes the seed with it.
An entry with a member's ID that is none of its own claims now counts as foreign for pacing. At first all clones counted as one claimant, so more than three still exceeded the budget.
An independent tester (a model) of the fix measured 303-472 claims a second with five processes (457-484 before), at a budget of 250.
Clones are now counted by the incarnation of the first batch in their entries. The count lasts until no clone has won for 3 s: forgetting each one separately left 12 clones at 73 claims a second, with a budget of 30.
That count grew with each restart of a clone while another kept winning, so a clone is now also forgotten a minute after its last win.

Real processes can still exceed the budget of 250, probably because a clone that wins no race is not counted. With the development store's preset `s3`, in three runs of 9 s for each size,
five clones sent 123-329 create-only PUTs a second, seven 163-202, and twelve 373-560. Twelve unlinked members with their own names sent 97-157.
No acknowledged key was missing and no revision repeated in the seven runs that reached that check; in the other two, a member answered it with `server stopped`.
An attempt reserved retries for twelve unseen clones. Twelve then sent 177-290 in two runs, but 476-520 in the third, so it was undone.

Under a schedule, two clones each sent three claims for every position of their shared turn, which exceeded the budget on simulation seed 8. An unlinked member that has seen a clone win now sends one.

## Cost

A late PUT of a member's earlier run that wins a position slows that member's claims for 3 s.

A clone with peers passes on their batches, and can count as several. A clone counts only from its first win.

## Test

`TestClonesOfOneMemberShareThePutBudget` in `internal/log`, and `TestScheduledCloneSendsOneClaim` in `internal/log/pacing`. `TestManyClonesOfOneMemberShareThePutBudget` and `TestClonesStayWithinTheDefaultPutBudget` cover up to 12 clones. `TestRestartedClonesAreNotCountedForever` covers restarts.
`TestClonesThatSeldomWinStayWithinTheDefaultPutBudget` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The test of the clones' budget fails without the fix. No real clones were run.
- Three processes with one name sent 151 claims a second (250 before), and five sent 303-472 (457-484 before), with a budget of 250. No answer was wrong.
- Two clones under load sent 89 claims/s with and without the fix, so that run does not show its effect. Five clones sent 299 claims/s in their first 12 s, against a budget of 250. No answer was wrong.
- In one run, five clones sent 113-138 claims a second, and lost none of 1,664 acknowledged keys.
