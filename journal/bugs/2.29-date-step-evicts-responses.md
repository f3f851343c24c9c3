# 2.29 A retry gets AlreadyExists after a backward step of the store's date

Status: fixed from feature version 5

## Found by

An independent tester (a model) of the fix of 4.22.

## How it showed

The store's date stepped back by 15 or 60 minutes, and one member restarted. Of 248 Locks and 248 puts that were repeated after 1 s under an ID that is not a UUIDv7, 4 and 3 got `AlreadyExists`.
Each such Lock still owned its key. Nothing applied twice. Release 0.2 has the bug too.

## Cause

Such an ID takes the log's date as its timestamp. The repeated corrections of 4.23 moved that date back, and the next entry with the old date evicted the response.

## Fix

That of 4.23: the correction waits until the members' dates agree.
From feature version 4, eviction lags for 10 minutes by a jump that undoes a correction. UUIDv7s are still refused by the log's date.

An independent tester (a model) of that lag found that a second, smaller correction ended it: a retry got `AlreadyExists` after 19 s.
A correction now reduces the lag only by its own distance, and the next jump adds to the remainder. The tester's case then passed on real processes (one run).

The same tester read that lookups outside apply took a UUIDv7 for unused during the lag, although apply refuses it as too old. They now agree with apply.

## The rest

The cases that 4.23 leaves open also evict responses early, and its failed attempt covered responses too.

A response that is stored while log time stands still loses that time, about 5 of its 10 minutes at most. An attempt discounted every advance that follows an entry with a lagging date.
The response was kept, but beside a member whose date lags by 40 s, which is never corrected, history no longer aged: `TestHistoryAndResponsesAgeBesideMemberWithLaggingDate` failed. The attempt was undone.

The expected return of a correction has no time limit, so one much later idle period can be discounted. That only keeps history and responses for longer.
Apply gets the same entries for a late return, so a limit would evict responses early (`TestLateDateReturnKeepsResponses`).

## Cost

As for 4.23. While corrections repeat, responses that were stored at the leading date are kept longer by up to the step.

## Test

`TestBackwardDateStepKeepsResponses` in `internal/replica/recovery`, and the tests and expected failures of 4.23 that name responses.
`TestStalledLogTimeAgesNeitherHistoryNorResponses` in `internal/state` has the expected failure for stalled log time.
`TestSmallerCorrectionKeepsTheRestOfTheEvictionLag` and `TestLookupAgreesWithApplyDuringTheEvictionLag` there fail without their fixes.

The original case on real processes, with a step of 60 minutes: all of 173 Locks and 173 puts succeeded when repeated (one run).

## Final fix

Responses age only by the age clock. The former expected failures pass at version 5, in `internal/state/ageclock_test.go`.
The sections above describe the code before it. [A date only refuses](../age-clock.md) has the design and its cost.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- All of 171 Locks and 171 puts succeeded when repeated after a backward step of an hour, as did 148 of each after a forward step of 15 minutes.
- Over three backward steps of 2 hours with restarts, kills and wipes, none of 668 answered retries lost its response at feature version 4, and 66 of 675 did at version 3. A second, smaller correction within 10 minutes of the return ends the lag of eviction, so a retry got `AlreadyExists` after 19 s (two runs).
- The second, smaller correction now keeps the response, and the code before it still fails. Over two series of nested steps with kills and wipes, all 81 retries got their responses, hashes agreed and `verify` passed.
