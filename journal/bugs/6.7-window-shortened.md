# 6.7 A resumed checkpoint or a wrong date shortens the recovery window

Status: fixed

## Found by

An independent tester (a model) of recovery. The project had recorded the wrong date.

## How it showed

A revision of 48 s ago was lost from a window of 60 s. After 70 s with the store's date two days ahead, one of two minutes ago was lost from a window of a day.

## Cause

The window began at a checkpoint chosen by `StartedAt`, but a resumed checkpoint has a later snapshot. Its end was the store's date alone.

## Fix

The collector reads `max_date` from the manifest of the checkpoint at which the window would begin. It ends the window at the earlier of the store's date and its host's clock.
No format changes, so this holds from feature version 3, once no member of release 0.2 is left.

## Cost

One GET each time the start of the window moves. A host whose clock is behind keeps a window that is longer by as much.

## Test

`internal/replica/recovery/windowdates_test.go`.
