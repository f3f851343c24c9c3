# 1.92 A starved move into log stores may not catch up

Status: open

## Found by

`TestMoveIntoAndOutOfLogStores`, on two cores of a fully loaded machine.

## How it showed

In 2 of 5 runs the command was still copying at the test's timeout, at about 100 entries a second. Nothing was lost.

## Cause

Each copy takes two PUTs and two checks of the markers, so a round was seldom short enough for the seal.

## Fix

None. With `--put-budget 40` on the members, 5 of 5 runs passed. The copies could share their checks, as reads do.

## Cost

None.

## Test

That test, which passed its two runs on all cores.
