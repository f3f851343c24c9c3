# 9.9 A failed Lock or Mutex call leaves its caller as the owner

Status: partly fixed; no fix is possible for an owner, and none was built for a waiter

## Found by

The project had recorded it, and an independent tester (a model) of the API reproduced it on real processes. A fixer (a model) ran the member that restores.

## How it showed

The key of a failed call stayed until its lease ended: after a restore of its member, after a kill of its member, and after 36 of 2,000 attempts of `concurrency.Mutex` under load. On etcd, 113 of 160 canceled attempts left it too.

## Cause

A restore stops the replica before the calls end, so their withdrawals failed, and nothing repeated them. In the other cases no running member knows that the call has failed.

## Fix

A stopping server leaves its unfinished withdrawals to the next one of the process. That includes a put whose outcome the stop left unknown.

A member that is killed just before it sends the response leaves the same log as one that is killed just after it. In the second run the caller holds the lock, so a deletion of the key would give two holders.
A waiter is no different: the others cannot tell its dead member from one without peer links, which will return the key.
`concurrency.Mutex` sends a plain transaction, and a member cannot tell a response that the client used from one that it dropped at its deadline.

### Second reading

The argument holds for a key that has been the owner, and for any decision by the other members. It misses one case: a member that restarts with its disk, while the key of its dead call still waits.
A key that has never been the owner was never returned, so that member could withdraw its put. That is the case of the expected failure.

It was not built. The member would need a local record of each waiting call, which is a new stored format, and a write for each Lock that waits.
A second process on a copy of that disk would withdraw the put of a live call, which can become the owner between the check and the deletion: two holders. The gain is limited to a restart before the waiter's turn.

## Cost

None on the path of a call that succeeds. The key blocks its lock until the member serves again.

## Test

`TestRestoredMemberWithdrawsCandidatesOfFailedLocks` in `tests/recovery`. The expected failure is `TestLockOnKilledMemberLeavesNoOwner` in `tests/locks`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- 120 clients (stock, Go client and proxy) took 25,000 locks through five restores of members at feature versions 3 and 4. No lock had two holders, and no holder lost its key.
