# 4.11 A deletion of 10 keys timed out beside costly writers

Status: fixed from feature version 4

## Found by

An independent tester (a model) of the state machine.

## How it showed

Beside 100 clients with costly transactions, a light client's deletions of 10 keys missed a deadline of 5 s.

## Cause

A range of nine keys costs 512, twice what a command may cost while others have left debt.

## Fix

The first such range of a command neither waits for that debt nor adds to it. The limit of an entry and the backlog of tombstones still bound it.

## Cost

Not measured.

## Test

`TestDeletionOfOneRangeDoesNotWaitForTheDebtOfOthers` in `internal/state`.

## Independent check

An independent tester (a model) of the API found that the revocation of a lease with 40 keys, and a transaction that deletes three tiny ranges, still timed out.
The waiver now begins at a command's first range, tiny or not. A revocation runs at a debt that other costly writes cannot reach, and adds to it, so a burst of revocations is still paced but delays those writes.
None of the tester's 56 light writes then failed (one run). `TestRevocationPrecedesOtherCostlyWrites` and `TestDeletionOfSeveralTinyRangesDoesNotWaitForTheDebtOfOthers` show both.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- None of 56 light writes failed. Beside 1,500 clients that revoked leases of 120 keys, another costly write took at most 0.9 s (0.45 s before).
