# 2.4 Lock and Campaign ignored the request ID

Status: fixed

## Found by

Independent testers (models) of the clients and of coordination.

## How it showed

A repeated Lock without a lease got a second lease and waited behind itself. A repeated Campaign overwrote a proclaimed value, or created the key again after Resign.

## Cause

The ID was read only beside the Go client's list of attempts, and then covered only the grant. Every attempt put the key under an ID of its own.

## Fix

At every feature version, a call under its caller's ID takes three steps, all ordinary commands:

1. It creates the key under an ID that all attempts share, so that put applies once.
2. It puts the key again under its own ID, if the create revision is the same, and without changing the value. A failed attempt withdraws both puts, so the key stays while another attempt has a part in it.
3. Before it returns the key, it records "returned" under a derived ID. An attempt that finds the key deleted records "abandoned" under the same ID.
   The first record stands: after "abandoned" the call starts again with the next derived ID, and after "returned" it fails with `AlreadyExists`.

Rejected on paper:

- The request ID as the only put's ID. One attempt's withdrawal then deletes the key that another has returned, as in 2.1.
- Returning the first response after a release. A caller that never saw it would take itself for the owner.
- Refusing every repetition once the key is deleted. A graceful stop withdraws the key, and the failover must then put it again.

The Go client's generated IDs need none of this, because its list names all their attempts. It marks an ID that its caller chose with `tailrace-lock-repeatable`.

## Cost

Two more round trips and one more event for a call under its caller's ID, and up to three round trips for each earlier attempt that failed (counted, not timed). Other calls are unchanged.
Such a call that has waited only on members or proxies of 0.2 does not fail over to a member of 0.3 once its ID has expired.

## Test

`internal/api/lockonce_test.go`, `TestProxyReportsQueuedLockWhileItWaits`, and `TestRepeatableLockSaysThatItHasWaited` and `TestOnlyRequestIDOfCallerMakesLockRepeatable` in `client`.

## Independent check

An independent tester (a model) of the fix found four regressions in its first form. Each has a test in the same files.

| Regression | Repair |
|---|---|
| Through the Go client, a repetition after a failure was refused: the attempt's ID was spent on the deleted key | The ID of each join is derived from the attempt's and the key's |
| A call did not fail over once its ID was 10 minutes old | The client marks a call that has waited. If its ID has expired, it continues as one with a generated ID. |
| A call that failed while it recorded "returned" made its repetition fail with `AlreadyExists` | A withdrawal that deletes the key proves that no attempt returned it, so that attempt records a correction |
| Below feature version 3, a failed call took its own creating put for another call's, and left the key | Both puts count as one call |

The client first took any attempt of 10 s for one that had waited. The tester showed that a timeout or a paused member then let an expired ID take a released lock again.
A member now sends the response header `tailrace-lock-queued` once the attempt has joined the key, the proxy passes it on at once, and only that counts.

One case was left. Two calls under one ID were queued at the same time, one returned the key and released it, and the other failed over after the ID had expired. It then queued again.

## Second fix

A call whose ID has expired joins only the key that it was queued with, and never creates one ([definite answers](../definite-answers.md)). `internal/api/lockexpiry_test.go` tests it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The three original cases pass. About 2,500 locks under repeated request IDs, with timeouts, kills and pauses of members and proxies, at the default feature version and at 2, never had two holders. The expiry of an ID was not run.
