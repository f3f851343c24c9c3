# 6.44 `revert` stops at a value far above the request limit

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

With an old value of 2.2 MB and a limit of 1.5 MiB, each run ended with `received message larger than max`. Three runs reverted 288 of 3,001 keys.

## Cause

The fix of 6.10 knew only etcd's error. From 512 KiB above the limit, the transport refuses the request with another.

## Fix

Both errors skip and report the key.

## Cost

None.

## Test

`TestRevertSkipsValueAboveTheTransportLimit` in `tests/undo`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case reverts 3,000 of 3,001 keys and reports the other.
