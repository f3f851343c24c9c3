# 4.15 History was compacted at once after an outage

Status: ended in 0.4, because [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. Before: fixed from feature version 4; no fix is possible for the rest

## Found by

An independent tester (a model) of the API.

## How it showed

Writes that were in flight through an outage longer than `--history-retention` were compacted 0.6 s after their commit, and a watch that resumed there was canceled.

## Cause

An entry has the time of its claim, not of its commit. Version 4 dated a mark by the entry that wrote the history, and earlier versions by the next one.

## Fix

Dating by the next entry fixed only one of the tester's two cases, because that entry can be claimed in the outage too. A mark's time now moves on until an entry names a committed predecessor that the mark covers.
So that an idle log gets such an entry, members propose empty ones while more than 1/32 of the smallest quota is history without a mark.

Below version 4, apply is frozen. A unit test shows the fault there; the tester's cases do not.

## Cost

After such a burst, each member of an idle log makes up to one PUT every 2 s, for 1/32 of the retention. The marks record can end with a position.

## Test

`TestHistoryOfAnEntryThatAnOutageDelayedIsRetained` in `internal/state`. Its case of version 3 is an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Both original cases pass. The fix caused a regression: after a raise to feature version 4, an idle log kept getting an entry every 2 s.
