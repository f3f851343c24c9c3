# 4.8 Nested transactions and Observe streams exceeded the memory budget

Status: fixed

## Found by

Independent testers (models) of access and of the state machine.

## How it showed

Transactions of 346,000 nested operations, or 300 observed names over the same 4 MiB of keys, took a member to about twice `--memory-mib`.

## Cause

A gRPC request was charged twice its encoded size, but an operation of 4 bytes decodes to about 200. Each name had its own queue of up to 4 MiB.

## Fix

A transaction's operations are counted and charged before it is decoded. All queues of candidates share 32 MiB, beyond which each keeps 4 KiB and scans again when that is used up.

## Cost

One more pass over each encoded transaction. A member of 1 GiB refuses one of more than 160,000 operations. The speed was not measured. Only the receiving member charges a transaction; a smaller member that applies it was not tested.

## Test

`TestTxnIsChargedForItsDecodedOperations` and `TestTrackersOfNestedNamesShareTheirMemory` in `internal/api` and `internal/api/lock`.
