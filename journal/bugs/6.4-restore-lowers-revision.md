# 6.4 A later restore starts at or below an earlier one

Status: fixed by a refusal; two clocks that are wrong alike are a documented limit

## Found by

Independent testers (models) of upgrades and of recovery.

## How it showed

After `import --ignore-later-writes`, a backup without entries, or a restore by release 0.1, a second restore issued lower or equal revisions.

## Cause

Those paths started 10⁹ ahead of the clock revision. Only starts at the clock revision are in order with each other.

## Fix

A source below half of the clock revision starts at it, and sources that release 0.1 restored follow the same rule as others, on their own scale. A first attempt still failed within a second
of such a restore, because estimates of the store's time lag; that scale now has a margin.

A start depends only on the source and the clocks, because the earlier restore may be in another store. So one backup starts equally in a run with an earlier restore and in a run without it:

- After a restore by release 0.1 it would have to exceed 1.8 × 10¹⁵. Without one, it must stay below 10¹⁴.
- A backup that is ahead of the clock can have any revision below 10¹⁴, and its restore starts above that. No start for an older backup exceeds all of those and leaves room for writes.

Rounding the lead up to fixed steps only moves the boundary. A warning did not help: with only the store's date 10 minutes ahead during one restore,
the next started 75 million revisions lower, and only the first had warned. So `restore` now refuses if the two clocks differ by over a minute, or if it would
start ahead of the clock. With `--start-revision` the operator, who alone knows of other restores, states the revision.

Taking the earlier clock instead fails when that one is wrong. Recording each start in the source fails for a backup file, and the source is only read.

## Cost

An emergency restore on a host with a wrong clock needs a second command. The error has both clocks' revisions.

## Test

`internal/ops/migrate/revision_order_test.go` and `TestRestoreWithWrongStoreDateNeedsStartRevision`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds.
