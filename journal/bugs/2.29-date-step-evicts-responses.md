# 2.29 A retry gets AlreadyExists after a backward step of the store's date

Status: partly fixed; no fix was tried for the rest

## Found by

An independent tester (a model) of the fix of 4.22.

## How it showed

The store's date stepped back by 15 or 60 minutes, and one member restarted. Of 248 Locks and 248 puts that were repeated after 1 s under an ID that is not a UUIDv7, 4 and 3 got `AlreadyExists`.
Each such Lock still owned its key. Nothing applied twice. Release 0.2 has the bug too.

## Cause

Such an ID takes the log's date as its timestamp. The repeated corrections of 4.23 moved that date back, and the next entry with the old date evicted the response.

## Fix

That of 4.23: the correction waits until the members' dates agree.

## The rest

The cases that 4.23 leaves open also evict responses early. No fix was attempted, for lack of time: responses are stored and evicted by date, so they would need another measure of age.

## Cost

As for 4.23. A response that is stored while log time stands still loses that time, about 5 of its 10 minutes at most.

## Test

`TestBackwardDateStepKeepsResponses` in `internal/replica/recovery`. `TestEndOfLastingDateStepKeepsHistoryAndResponses` is expected to fail.

The original case on real processes, with a step of 60 minutes: all of 173 Locks and 173 puts succeeded when repeated (one run).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- All of 171 Locks and 171 puts succeeded when repeated after a backward step of an hour, as did 148 of each after a forward step of 15 minutes.
