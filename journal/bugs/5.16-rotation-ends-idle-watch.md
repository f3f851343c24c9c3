# 5.16 A rotation ends idle watches as compacted

Status: open; no fix was tried

## Found by

An independent tester (a model) of the clients.

## How it showed

A watch had no event since before a compaction. After `rotate-keys`, it got `required revision has been compacted` instead of its next event. That affects `clientv3`, and callers of the proxy; the Go client on a direct connection resumes. Release 0.2 does it too.

## Cause

A rotation, like a loss of read access, must end the stream before its next message. `clientv3` then resumes after its last event, as after any reconnection, also to etcd.

## Fix

None. Only a message moves the revision at which `clientv3` resumes. One after the rotation would rely on the revoked token, and one before it would be a progress notification that the watch did not ask for.
The new stream's request is the same as that of a new watch at a compacted revision, which must be canceled.
An independent tester (a model) objects that a notification at a revision before the rotation discloses nothing. That is left to try; its cost is a response that the caller did not request.

## Cost

None.

## Test

`TestRotationAfterCompactionEndsNoIdleWatch` in `internal/api` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Reproduced for `clientv3`, directly and through the proxy. The argument shows a cost, not that no fix is possible: a progress notification at a revision before the rotation would disclose only what the token could read, and would move the point of resumption, but callers would get an empty response that they did not request (not tried).
