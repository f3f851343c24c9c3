# 6.37 A revert mixed the keys of two clusters

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

One of three `--endpoints` belonged to another cluster. In 6 of 16 runs, `revert --yes` deleted right keys, overwrote others with that cluster's values, and exited with 0. Release 0.2 does that too.

## Cause

The tool compared one response with `--store`, and `clientv3` sends each call to the next endpoint. `history`, `settings`, `rotate-keys`, `top`, `import` and `export` did not compare their endpoints either.

## Fix

A tool fails each response whose header names another cluster than the first. All but `top` use an endpoint only once it has answered, and refuse to start if two answers within 2 s differ.
If another cluster takes an address during a run, the calls in flight still reach it before the tool fails. The writes of `revert` compare the revision of each key.

## Cost

A call, and with a password a login, for each endpoint. With an endpoint that is down, a tool starts 2 s later.

## Test

`TestToolsRefuseEndpointsOfTwoClusters` in `tests/undo`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On real processes, 16 of 16 reverts and 8 of 8 rotations with an endpoint of another cluster were refused, and changed nothing. Beside a paused or killed member, `revert`, `settings` and `rotate-keys` succeed 2 s later than before.
- On real processes, 8 of 8 reverts and 8 of 8 rotations with an endpoint of another cluster were refused and changed nothing. The test fails without the guard.
