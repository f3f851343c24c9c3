# 2.22 After two timeouts, a repeated Lock was refused

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Two Lock calls under one request ID timed out on a free name. The third got `AlreadyExists` in 86 of 602 sequences, although none had returned the key.

## Cause

Only an attempt that had [recorded "returned"](2.4-lock-ignores-request-id.md) corrected that record, but another attempt's withdrawal could be the one that deleted the key.

## Fix

Every withdrawal that deletes the key records the correction. A repetition is still refused, without effect, if the withdrawing member fails or stalls between those two writes.

## Cost

One more write when the last attempt under a caller's request ID fails.

## Test

`TestLockCanBeRepeatedAfterOverlappingAttemptsFail` in `internal/api`.

## Independent check

The same tester still got 62 such refusals in 1,289 repetitions beside `rotate-keys`, because the correction used the caller's ended token. It now needs no token, and one run had none.
`TestLockCanBeRepeatedAfterAttemptFailsWithEndedToken` shows it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes, and 3,200 timed-out Lock calls led to no AlreadyExists. A run with heavier faults had one such refusal while members were cut off from the store, which fits the stated remainder.
- The original case passed. It was not run beside `rotate-keys`.
