# 4.21 Responses of 32 to 64 KiB took 1 MiB each

Status: fixed

## Found by

An independent tester (a model) of the API.

## How it showed

Twenty slow connections read a value of 34,000 bytes from a member of 256 MiB, which peaked at 1,161 to 1,538 MiB. Release 0.2 reached 1,068.

## Cause

Responses up to 64 KiB used gRPC's buffer pool, whose next size after 32 KiB is 1 MiB. The budget counts only the encoded bytes.

## Fix

Only responses up to 32 KiB use the pool. The member then peaked at 203 to 243 MiB in three runs.

## Cost

One allocation for each response of 32 to 64 KiB. The speed was not measured.

## Test

`TestEncodedResponseTakesAtMostTwiceItsSize` in `internal/api`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With 20 slow connections and values of 1,100 to 34,000 bytes, a member of 256 MiB peaked at 123 to 251 MiB.
