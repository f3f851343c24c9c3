# 4.17 A read above 16 MiB waited for a slow client

Status: partly fixed; an attempt at the rest failed

## Found by

An independent tester (a model) of the API.

## How it showed

While one slow client held its third of the memory for responses, a read of 18 MiB on a member of 1 GiB waited for 57 s.

## Cause

After 16 MiB the read tried the largest size, and so reserved three quarters of the pool.

## Fix

Large sizes now only double, and one step is the most that fits beside a whole share.

The largest gRPC read waits for five eighths of the pool, and overdraws it by up to an eighth until its response is encoded. So any response fits beside one slow connection.

Beside several, a large read still waits: they may hold seven eighths of the pool, and the read needs three quarters. It could start only by exceeding the budget by that difference, or by resetting calls that are within their shares and make progress.
A JSON read above two thirds of its limit waits beside one too, because it keeps its reservation during its own transfer, so an overdraft would block all other reads for that long.

## Failed attempt

The largest read waited for only three eighths of the pool, and in a second variant for a sixteenth, and overdrew it by the rest. In the accounts of a member of 1 GiB, it then ran beside two slow clients.
But the use of the pool rose from 57% to 132%, and a small read of another connection had to wait meanwhile. With that response unsent, 95% was used, and the next large read waited in both variants.
The change was undone. In bounded memory, enough slow clients always make some read wait, unless their responses move to disk or are read again as they are sent. Neither was built.

## Cost

A read above 32 MiB can take up to three more attempts.

## Test

`TestLargeReadRunsBesideTheShareOfASlowClient` in `internal/api`. Its largest read beside two slow clients is an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes; the slowest read of 18 MiB took 0.27 s.
- Reads of 18 and 72 MiB beside one slow client took at most 0.3 and 1.1 s.
