# 1.92 A starved move into log stores may not catch up

Status: fixed

## Found by

`TestMoveIntoAndOutOfLogStores`, on two cores of a fully loaded machine.

## How it showed

In 2 of 5 runs the command was still copying at the test's timeout, at about 100 entries a second. Nothing was lost. `TestTruncationOvertakesMove` failed in the same way, without log stores.

## Cause

Each copy took two PUTs in turn and two checks of the markers. A round copied its checkpoints one after the other, while the log waited. And the seal waited for a round of under 2 s, which a slow host never has.

## Fix

The copy writes both log stores at once, copies checkpoints in batches, and follows the log meanwhile. Rounds that no longer shrink may take up to 8 s. [The decision](../move-ownership.md#converging-on-a-slow-host) has the details.

## Cost

On such a host, writes pause for longer than the usual few seconds.

## Test

Those two tests, unchanged.
