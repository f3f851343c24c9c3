# 5.14 A watch delivered a write made between a revocation and a new grant

Status: fixed, up to 64 changes between two responses

## Found by

An independent tester (a model) of client histories.

## How it showed

The watcher's member was paused while a role was revoked, a key put and the role granted again. The open stream delivered the put in 12 of 12 trials.

## Cause

Before each response, the stream compares only the auth state of its last check with the present one.

## Fix

The state machine keeps the last 64 replaced auth states under which a key changed, in memory only. A stream checks its own caller against those since its last check, so no other user's change ends it, nor a revocation and grant without a write between them.
A chain of all states was rejected, because an idle stream would keep it growing.

Beyond that bound, the stream delivers the write only while its user may read the key. A grant covers the history, as in etcd, so a new watch can read that write too.

An earlier attempt kept, in memory, the cluster's last revocation that a grant had followed. A stream ended if that was newer than its last check, and its user had changed or one of its roles might have lost a permission. It was undone after the check below.

## Cost

Up to 64 comparisons for a stream's first response after changes of users or roles.

## Test

`TestWatchDeliversNoWriteBetweenRevocationAndGrant` in `internal/api` shows it, and `TestWatchSurvivesRevocationAndGrantWithoutWrite` the exception.

## Independent check

An independent tester (a model) of the attempt deleted an unrelated user and gave the watcher a further role. That ended the stream of a user who had lost nothing, in 2 of 2 runs.
A JSON client lost its watch, and so did `clientv3` if the history had been compacted since its last response. That needs no fault, and is worse than the bug.
Test: `TestWatchSurvivesGrantAfterUnrelatedRevocation` in `internal/api`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes 12 of 12 times, and 13 watches of five kinds of client got every event under random changes of users and roles. A harmless grant after an unrelated deletion ended JSON watches and, after a compaction, those of clientv3.
- After the undo, harmless auth changes and 70 s of random ones ended no watch.
