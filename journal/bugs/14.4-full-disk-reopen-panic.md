# 14.4 A member panics when it reopens its database on a full disk

## Found by

An independent check by a model, on unchanged programs.

## How it showed

The disk was full for 3 s during a compaction, and the member ended with a division by zero in Pebble (`wipes/full-disk-reopen-panic`).

## Cause

`engineFS` hid the failed creation of the options file from `pebble.Open`, whose rename of that file then failed. Open had started a compaction by then. It freed its caches and returned, and the compaction used them.

## Fix

`engineFS` also turns a failed rename, and a failed listing late in Open, into a failure of the store. Pebble then opens, and the store closes it in order. The case passed 3 shortages and 6 reopens.

## Test

`TestShortageDuringOpenClosesTheDatabase` in `internal/state/mvcc` fails each operation in turn, and requires that no goroutine remains.
