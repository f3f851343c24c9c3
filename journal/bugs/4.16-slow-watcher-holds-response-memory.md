# 4.16 A slow watcher with many streams blocked the reads of others

Status: fixed

## Found by

An independent tester (a model) of the API.

## How it showed

One connection of 12 MB/s had 400 watch streams on a key. After one put of 1 MiB, other clients' range reads, locks and watches from history waited for 40 s.

## Cause

A stream checked its connection's share before it collected events, and charged them only when it sent them. All streams that one event woke passed together.

## Fix

A stream charges events above 16 KiB as soon as it has collected them. If its connection holds more than 3/8 of the pool without them, it drops them, waits for the share and collects them again.
Waiting with the events was rejected, because streams would wait for each other's memory. The limit lies above the share, so that the reservations of concurrent reads of history rarely discard a finished one.

## Cost

Such live events count twice while they are sent, as those from history already did.

## Test

`TestStreamsOfOneConnectionLeaveResponseMemoryAndLoseNoEvent` in `internal/api`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes. 300 streams of one connection got exactly their events of up to 700 KB beside large reads and canceled writes, and the response memory returned to 0.
