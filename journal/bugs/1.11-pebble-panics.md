# 1.11 Local damage makes Pebble panic, at every start

Status: partly fixed; an attempt at the rest failed

## Found by

An independent tester (a model) of the dependencies.

## How it showed

One flipped bit in a table put a member in a crash loop. One failed read during a blob rewrite ended it too.

## Cause

Pebble 2.1.7 panics on its own goroutine if a read fails while a compaction elides a `SingleDelete`, or during a blob rewrite. The member recorded the need for a restore only afterwards.

## Fix

- A compaction's input tables are validated when it opens the first one. If one is damaged, the read of the first block fails, which Pebble survives. So does the creation of any output.
- A failed read of a table or blob file fails the store, and is then repeated up to three times, so that Pebble does not see a transient error.
- The marker `restore-required` is written before Pebble gets the error.

The process can still exit once, if the damage appears after the validation, or precedes the first surviving key while that first block is in Pebble's cache. It then restores at its next start.
The failed read was meant to close the second case wholly, but a cached block is not read, and Pebble has no hook that cancels a compaction before its first key.
The rest needs a change in Pebble; 2.1.7 is its newest release.
`Delete` has no such panic, but its tombstones would stay until the last level, and existing databases hold `SingleDelete`s.

## Cost

Each compaction reads its input tables twice. This was not timed.

## Test

`TestDamagedTableFailsTheStoreInsteadOfItsCompaction` and `TestFailedReadDuringBlobRewriteFailsTheStore` in `internal/state/mvcc`.
`TestDamagedBlockRequiresRestoreEvenIfTheProcessEndsAtOnce` in `internal/replica/recovery`.
`TestDamageBeforeFirstSurvivingKeyDoesNotPanic` in `internal/state/mvcc`. `TestDamageAfterCachedFirstBlockDoesNotPanic` shows the remaining exit, and is expected to fail.

The tester's script often fails in its setup, because Pebble compacts the table before the script damages it: in 5 of 9 runs, and in 3 of 8 on release 0.2 without the fault. The other 4 runs passed.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The blob case passes, and the compaction case passed in 2 runs and failed in its setup in 2. 750,000 puts beside scans caused no false failure.
