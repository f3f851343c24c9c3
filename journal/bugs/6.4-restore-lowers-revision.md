# 6.4 A later restore starts at or below an earlier one

Status: partly fixed

## Found by

Independent testers (models) of upgrades and of recovery.

## How it showed

After `import --ignore-later-writes`, a backup without entries, or a restore by release 0.1, a second restore issued lower or equal revisions.

## Cause

Those paths started 10⁹ ahead of the clock revision. Only starts at the clock revision are in order with each other.

## Fix

A source below half of the clock revision starts at it, and sources that release 0.1 restored follow the same rule as others, on their own scale. A first attempt still failed within a second
of such a restore, because estimates of the store's time lag; that scale now has a margin.

Open: a command sees only its own source. It cannot know of an earlier restore by release 0.1, which is above the bound of 10¹⁴, or of one from another backup that was ahead of the clock.
Rounding the lead up to fixed steps only moves the boundary. A restore that starts ahead of the clock now says so.

## Cost

None.

## Test

`internal/ops/migrate/revision_order_test.go`, with two expected failures.
