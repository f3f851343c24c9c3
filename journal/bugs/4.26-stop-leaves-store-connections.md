# 4.26 The library's Stop leaves its store connections open

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

Each round of starting and stopping members left about 30 descriptors for 90 s, up to 553 in all.

## Cause

Nothing closed the connections of the store client.

## Fix

A member and `Initialize` close them at their end, including those whose dial ends later. The same case then stayed at 12 descriptors.

## Cost

None.

## Test

`TestStopClosesStoreConnections`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Over 30 rounds of Start and Stop, every sample had 12 descriptors and 8 goroutines. The test fails without the fix.
