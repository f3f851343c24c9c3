# 2.8 A write with a large response applied and got an error

Status: partly fixed; an attempt at the rest failed

## Found by

The project had recorded it. An independent tester (a model) of the state machine found the sorted range.

## How it showed

A deletion of 200 MiB with `prev_kv` applied and got `AlreadyExists`. So did a write that listed 100 keys sorted by their values of 1 MiB, and a retry after a NOSPACE alarm.

## Cause

The size of a response was first known after apply. A keys-only sort held all values. An alarm dropped the history that retries need.

## Fix

The proposer reads a response that could exceed its limit beforehand, and refuses the write. A keys-only sort holds 1 KiB and a digest of each value. From feature version 4, an alarm keeps the history.

A response that outgrows the limit between that read and apply still gets `AlreadyExists`. Apply cannot measure it in bounded work. Below feature version 3, whose rules are frozen, a retry still gets no response of more than 2 MiB.

## Cost

Where the data exceeds the largest response, a write that returns a range without a small limit reads it twice. The speed was not measured. A disk alarm can last until the request IDs with large responses expire.

## Test

`TestWriteWithTooLargeAResponseIsRefusedWithoutEffect` in `internal/api`; `TestKeysSortedByValueNeedNoMemoryForTheValues` and `TestRetryGetsALargeResponseAfterASpaceAlarm` in `internal/state`. `TestWriteWhoseResponseGrowsBeforeItAppliesGetsNoError` is an expected failure.

## Independent check

An independent tester (a model) of the fix found a regression: the retry of an applied deletion was refused after its range had grown. Before it refuses a write, the proposer now looks up the request ID, and passes a retry on to apply. `TestRetryGetsItsResponseAfterItsRangeHasGrown` shows it.

Another found a regression of the second fix, below: at version 2, a retried Txn whose range names a compacted revision got `OK` with 200 of its 300 keys. Only the Txn's own revision was compared with the compaction.
Now the oldest revision that it reads is, and the retry gets `AlreadyExists` (`TestRetryOfTxnThatReadsACompactedRevisionGetsNoResponseBelowFeatureVersion3`).

## Second fix

Below feature version 3, the proposer now reads the response of a retried DeleteRange from history. A deletion whose response was too large has created the revision in its record, so the revision before holds its previous values.
The state and its hash do not change. `TestRetryOfALargeDeletionGetsItsResponseBelowFeatureVersion3` tests it, and its retry after a compaction is an expected failure.

## The rest

Each remaining case gets `AlreadyExists` with the revision, which is no refusal.

- Frozen versions delete the history after a compaction, or at version 3 in a NOSPACE alarm. No member then has the response.
- Below version 3, the record of a Txn has neither its branch nor whether it created the revision. The state is the same if it wrote, or if another client made that change and the Txn took a branch that only reads. A flat Txn without comparisons that begins its writes with a put, and has `prev_kv` in each deletion, is now read from history (`TestRetryOfUnconditionalTxnGetsItsResponseBelowFeatureVersion3`). Some others, such as one with a put in both branches, could be decided too; that was not built.
- A write can grow the range between any check and apply. Only apply could refuse then, and it knows neither the member's memory nor, in bounded work, the size.

## Failed attempt

From feature version 4, the proposer recorded in the command how many more bytes the store could take before the response might exceed the limit. Apply deferred the command beyond that, and the proposer checked again.
In the API's test fixture, the write of the expected failure was then refused without effect. The change was undone for two reasons.

- A response also grows without new bytes. The put of an empty key changed the branch of a Txn, and a deletion moved a range with a limit to a large value. Both writes still got `AlreadyExists`.
- The counter covers all keys. A Txn with 121 reads of a missing key was deferred at every proposal, because 1.8 MiB of unrelated puts preceded each.

The check passes a write on the member's present state, which may lag; only a refusal follows a barrier. So growth that was committed before the call counts too, as in the expected failure.
A barrier before every check was not built. It would add a round trip to each write that returns a range, and only shorten the interval.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The three original cases pass. At feature version 2 beside a member of 0.1.2, 192 racing deletions, 29 of them above 2 MiB, got their first response on a retry, and the hashes agreed.
- About 1,200 random flat transactions per run were retried at version 2, beside 0.2, 0.1.2, compactions, a kill, a wipe and the raise. Ranges at a compacted revision returned wrong data; after the repair no response or hash differed.
- At feature version 2, the retry of a Txn that reads a compacted revision got `AlreadyExists`. The earlier tester's test of Txn retries found no wrong response.
