# 4.18 Transactions of very many operations exceeded the budget of the members that applied them

Status: partly fixed

## Found by

An independent tester (a model) of the API.

## How it showed

Transactions of 137,000 operations took a member of 256 MiB without clients to 353 MiB, and to 341 MiB in replay.

## Cause

Apply counted batches by their encoded size, but an operation of 4 bytes decodes to about 200.

## Fix

Prefetched batches, and the batches of one entry, count 256 bytes for each operation, as [requests do](4.8-nested-txn-and-observe-memory.md).
The two members then peaked at 164 and 210 MiB. With 39,000 executed operations from five members, a replay still reached 274 MiB instead of 282 to 337, because one call of apply takes 2 MiB of encoded entries (one run each).

## Cost

A pass over the operations of each transaction. A batch that exceeds a limit is decoded up to three times. The speed was not measured.

## Test

`TestBatchOfManyOperationsIsNotKeptDecoded` in `internal/replica`.
