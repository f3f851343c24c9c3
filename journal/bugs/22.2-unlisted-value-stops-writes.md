# 22.2 A write is proposed without a value that it reads

## Found by

An independent check by a model of the first fix of [11.14](11.14-unfetchable-value-stops-writes.md), before its release.

## How it showed

While ranged GETs failed, one transaction that deleted the head of a queue and read the next one made 18 of 18 unrelated puts fail. So did one whose other branch had 2,500 keys.

## Cause

The list of values came from the state before the transaction, and both branches shared one limit.

## Fix

The proposer executes the command on a view, with its own puts and deletions. The new test showed that apply also reads the value after the last of a limited range, and that is fetched too. So is the part of the event log that a compaction reads.

## Test

`TestProposalFetchesWhatItsOwnDeletionUncovers` in `internal/replica/recovery`, and `TestCompactionReadsOnlyListedEvents` in `internal/state/mvcc`.
