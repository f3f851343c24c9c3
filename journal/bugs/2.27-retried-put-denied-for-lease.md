# 2.27 The retry of an applied put was denied for another key of its lease

Status: ended in 0.4, because [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. Before: fixed from feature version 4

## Found by

An independent tester (a model), as a lead.

## How it showed

A put with a lease applied. Another user attached a key that the first may not write, and the retry under the put's request ID got `permission denied`.
The Go client and the proxy do not take that error as final: after an attempt of their own that may have applied, they report a timeout. A caller that repeats an ID itself gets the denial, also through them.

## Cause

Apply checked the permission on all keys of the lease before it looked for the request ID.

## Fix

From feature version 4, that denial does not hold if the ID has a record, because such a command is never executed. A retry still needs the permissions on its own keys.
Below version 4 apply is frozen. The member could answer from the record after the denial, as [for limits](2.3-refused-but-applied.md); that was not built.

## Cost

One lookup for a write that its lease denies.

## Test

`TestRetriedPutGetsItsResponseAfterAnotherUserHasAttachedAKey` in `internal/state`. Its case of version 3 is an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only.
- About 18,000 puts, Txns and retries, with changing permissions, users, payloads and leases and 16 restarts, matched a model at feature versions 3 (with a member of 0.2) and 4. No response reached a caller without access, and the members' hashes agreed.
