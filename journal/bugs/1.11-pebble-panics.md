# 1.11 Local damage makes Pebble panic, at every start

Status: partly fixed

## Found by

An independent tester (a model) of the dependencies.

## How it showed

One flipped bit in a table put a member in a crash loop. One failed read during a blob rewrite ended it too.

## Cause

Pebble 2.1.7 panics on its own goroutine if a read fails while a compaction elides a `SingleDelete`, or during a blob rewrite. The member recorded the need for a restore only afterwards.

## Fix

- A compaction's input tables are validated when it creates its first output.
- A failed read of a table or blob file fails the store, and is then repeated up to three times, so that Pebble does not see a transient error.
- The marker `restore-required` is written before Pebble gets the error.

The process can still exit once, if the damage precedes the first surviving key or appears after the validation. It then restores at its next start.
`Delete` has no such panic, but its tombstones would stay until the last level, and existing databases hold `SingleDelete`s.

## Cost

Each compaction reads its input tables twice. This was not timed.

## Test

`TestDamagedTableFailsTheStoreInsteadOfItsCompaction` and `TestFailedReadDuringBlobRewriteFailsTheStore` in `internal/state/mvcc`.
`TestDamagedBlockRequiresRestoreEvenIfTheProcessEndsAtOnce` in `internal/replica/recovery`.
`TestDamageBeforeFirstSurvivingKeyDoesNotPanic` in `internal/state/mvcc` shows the remaining exit, and is expected to fail.
