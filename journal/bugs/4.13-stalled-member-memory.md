# 4.13 A member with a stalled disk keeps 1,024 entries of any size

Status: fixed

## Found by

An independent tester (a model) of the core.

## How it showed

Beside a bulk load, a member with a frozen disk and `--memory-mib 512` grew to 1,251 MiB in 25 s.

## Cause

Batches and entries from peers were kept for 1,024 positions above the committed prefix, with no bound in bytes.

## Fix

Beyond the 64 positions of the claim window, a member keeps batches only while those that wait fit into its buffer. It fetches the other entries when it reaches them.
The same run now peaks at 371 MiB.

## Cost

A lagging member reads more entries from the store.

## Test

`TestStalledMemberBoundsBatchesOfItsPeers` in `internal/log`.
