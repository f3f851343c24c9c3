# 2.9 Some transactions were never answered, or committed late

Status: fixed; the exact bound on a late commit, and an answer beside a very short queue, need feature version 4

## Found by

Independent testers (models) of the state machine and of suspected bugs.

## How it showed

A Txn with a range comparison got no answer while a queue under that range was consumed, and committed 50 s after its client had an error. Large transactions waited through a whole outage of 45 s.

## Cause

A proof named the first key that fails the comparison, which the consumer deleted before each proof committed. Each proposal got a new batch with a new lifetime,
and the queue of large transactions had no timeout.

## Fix

A second proof draws its keys at random from all that fail; the last key would have starved beside a stack. No write is proposed later than 30 s after its acceptance.
From feature version 4, a command carries its delay and expires that much earlier than its batch. A queued large transaction times out once the store is unreachable.

A limit of 7 s for deferrals was rejected, because costly writes wait by design.

## Cost

A second proof scans its whole range. A costly write that waits for 30 s now times out.

## Test

`TestRangeComparisonIsDecidedWhileItsQueueIsConsumed`, `TestDeferralsDoNotExtendTheLifetimeOfAWrite` and `TestQueuedLargeTransactionTimesOutInOutage` in `internal/api`.

## Independent check

An independent tester (a model) of the fix kept one key in the queue, so that no key outlived a proposal, and the Txn timed out after 30 s.
From feature version 4, apply replaces a counterexample that has changed with a key that was put since the proof. Below it, the timeout remains.
