# 2.21 A waiting Lock did not fail over once its token had ended

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

A Campaign of the Go client waited for longer than `--auth-token-ttl`, and its member was killed. The call timed out at once, and its key later became the leader. Release 0.2 failed over.

## Cause

The fix of [2.3](2.3-refused-but-applied.md) turns a refusal after an unknown outcome into a timeout, so `clientv3` never saw the token error, and did not log in.

## Fix

The client makes `clientv3` log in by opening a stream, and continues with the same request ID and list of attempts. Passing the error on was rejected: the repetition would get a second lease, or leave the first put in the key.

The proxy has no password. If a token is revoked and the member then fails, a stock client gets an unknown outcome through it, as it does on a direct connection.

## Cost

One login and one more listed attempt for such a failover.

## Test

`TestLockOfGoClientFailsOverAfterItsTokenHasEnded` in `tests/proxy`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes (one run).
- A lock stress run with 1,206 acquisitions and a recorded history with 1,269 lock cycles, both under faults, showed no violation. Nothing was aimed at this bug alone.
