# 4.1 Failed large transactions got all members killed

Status: fixed

## Found by

Independent testers (models) of the state machine and of suspected bugs.

## How it showed

Repeated "create if absent" transactions with large values, beside small puts, got all three members killed in 1 GiB with default flags.
In one of six runs they still crash-looped two minutes later, because the replay did the same. Refused puts grew memory alike.

## Cause

A decoded command's keys and values are slices of its decompressed batch. An event referred to them, and the watch window charged it for
its own bytes only. One small put thus kept up to 2 MiB of failed requests for as long as the window held its event.

## Fix

`mvcc` copies an event's key, values and range end into one buffer when it records the event. A copy in `Hub.Publish` would have left
the event limit of apply with the same wrong size. The search for other holders found the range of a queued deferred deletion, which is copied too.

## Cost

One allocation and one copy for each event, on the apply path. [The cost of the fixes](../fix-costs.md) has the measurement.

## Test

`TestEventsDoNotKeepTheMemoryOfTheirCommands` in `internal/state`.
`TestFailedTransactionsOfRelease02ReplayInSmallContainer` in `tests/resources` replays such a log of release 0.2 in 256 MiB.
