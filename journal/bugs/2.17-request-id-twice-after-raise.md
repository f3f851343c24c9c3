# 2.17 A request ID applies twice after a date jump below feature version 3

Status: limited in 0.4 to IDs that an old cluster evicted before its upgrade, because [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. Before: partly fixed; no fix is possible for the rest

## Found by

An independent tester (a model) of client histories; the project had suspected it.

## How it showed

At feature version 2, the clocks of the store and of a client were ahead for 11 minutes, and the client put a key under a UUIDv7. After the date was right again and the feature version raised, a retry applied again.

## Cause

Evictions are not tracked below feature version 3. The correction lowers the floor of request IDs to the right date, below IDs that were accepted and forgotten during the jump.

## Fix

Below feature version 3, a member answers `Unavailable` to a UUIDv7 that is more than 10 minutes ahead of its own clock, if that clock agreed with the store's date until the date jumped (`hostClock`).
Every ID that it proposes is then below the bound that a correction keeps refused.

The rest are IDs that a member of an earlier release accepted, or one that started during the jump or whose clock jumped too. Such a member sees the same as one whose own clock is wrong, or as one without any jump. The state after such a jump is the same whether or not an ID with a given timestamp between the right date and the wrong floor was applied.
Apply must therefore refuse all those timestamps, or accept one twice. Refusing them fails every write of the Go client and the proxy for as long as the date jumped, which can be years.
Refusing only the last part of that span moves the same outage to a later day, and leaves the rest open.

A cluster that is at feature version 3 or later before the jump is not affected.

## Cost

Below feature version 3, a write with an ID reads two clocks. A client whose clock jumped with the store's cannot write with UUIDv7s. Neither can any client of a member whose host was suspended for more than 10 minutes, until its clock is set or it restarts.

## Test

`TestRequestIDFromADateJumpIsNotProposedBelowFeatureVersion3` in `internal/api`. `TestIDFromDateJumpBelowFeatureVersion3AppliesOnce` in `internal/state` is an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- At feature version 2, with the store's date an hour ahead for over 5 minutes, an ID of that date got `Unavailable`; the earlier build accepted it. The later raise and retry were not run.
