# 1.44 Processes without peer links exceeded the GET budget

Status: fixed

## Found by

The simulation, with seed 83009343.

## How it showed

Four processes without peer links, two under each name, sent over 3,064 GETs in 5 s with a PUT budget of 100. That is 1.5 times their GET budget. It was not shown on real processes.

## Cause

A schedule divides the polls between groups, and counts processes with one member ID as one group. Each of the four spent a whole group's share, 180 polls a second.
Their claims were already reduced for that reason, but their polls were not.

## Fix

A process without peers divides its group's polls by the number of processes that it has seen under its ID. The minimum of 2.5 polls for each foreign position remains.
The seed passes. The case was not run on real processes.

## Cost

Such a process polls half as often or less, so it finds foreign entries a little later. Clusters with distinct member names are not affected.

## Test

`TestScheduledClonesSharePollBudget` in `internal/log/pacing`, and `TestUnlinkedClonesKeepGetBudget` in `internal/log`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Four real processes under two names sent at most 2,111 GETs in 5 s, against 3,055 before, with correct histories and 18% fewer writes (one run each, on a busy machine). `TestScheduledClonesSharePollBudget` fails without the fix, but `TestUnlinkedClonesKeepGetBudget` passes without it at 6a06d44.
