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
This holds from feature version 3, once no member of release 0.2 is left.

## Independent check

An independent tester (a model) of the fix found that a checkpoint taken while the store's date was two days behind became the window's base once the date was right, as in release 0.2.
The manifest now has an optional `host_date` for that case, which older releases ignore. The collector uses the later date, but ignores a `host_date` in the future, so that a wrong host clock cannot stop truncation.

## Cost

One GET each time the start of the window moves. A host whose clock is behind keeps a window that is longer by as much. An author whose clock is ahead lengthens it too, to at most about twice its length.

## Test

`internal/replica/recovery/windowdates_test.go`.
