# 4.18 Transactions of very many operations exceeded the budget of the members that applied them

Status: fixed

## Found by

An independent tester (a model) of the API.

## How it showed

Transactions of 137,000 operations took a member of 256 MiB without clients to 353 MiB, and to 341 MiB in replay.

## Cause

Apply counted batches by their encoded size, but an operation of 4 bytes decodes to about 200.

## Fix

Prefetched batches, the batches of one entry and the entries of one call of apply count 256 bytes for each operation, as [requests do](4.8-nested-txn-and-observe-memory.md).
With the first two of these changes, the two members peaked at 164 and 210 MiB. A replay of 39,000 executed operations from each of five members fell from 282-337 MiB to 274, and with the third change to 209 (one run each).

## Cost

A pass over the operations of each transaction. A batch that exceeds a limit is decoded up to three times. The speed was not measured.

## Test

`TestBatchOfManyOperationsIsNotKeptDecoded` in `internal/replica`. The third change has no test.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- In the first original case, members of 256 MiB peaked at 182 and 212 MiB.
