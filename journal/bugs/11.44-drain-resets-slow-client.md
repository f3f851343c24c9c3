# 11.44 A drain resets a slow client before it has its responses

Status: one cause is fixed. The original run was not repeated, so it is not proven to be that run's cause.

## How it showed

In an [independent check](../log-mechanisms-check.md) of isolated members on an overloaded machine, 134 calls of stock clients failed with `closing transport`, which `clientv3` does not repeat.

## Cause

grpc-go has that text only for a connection that fails after a `GOAWAY`. An isolated member sends one to move its clients, and so do a stop and a rebalancing.
After the last response it waited 1 s for the client, and closed the socket. If the client's receive buffer was full, responses were still in the member's kernel.
The client's next frame, such as a `WINDOW_UPDATE`, then drew a reset, which discarded them.

The transport alone served 100 grpc-go clients with 20 callers each for 25 s, and shed every connection after about a second. One in 60 of the clients' socket calls paused for up to 5 s. Each row is one run.

| Client's window; responses | Calls | `closing transport` | Other reset or EOF |
|---|---|---|---|
| Default; 100 bytes | 48,000 | 0 | 0 |
| Default; up to 30 KB | 34,000 | 0 | 0 |
| 4 MiB; up to 100 KB | 31,000 | 58 | 275 |
| The same after the fix | 32,000 | 0 | 0 |

So it needs a window above the receive buffer. The Go client has one, and a stock client's can grow to that, for example while its watches catch up.

## Fix

A drained connection stays open for up to 20 s while its output is unacknowledged, unless the host has been silent for 2 s without a full buffer. A stop still ends it after 5 s.

## What is left

In every row 25-139 calls failed with `the connection is draining`. *Inferred:* their client paused for over 2 s in two drains in a row, and grpc-go repeats an unprocessed call only once.

## Test

`TestDrainedConnectionKeepsResponsesOfSlowClient` in `internal/api/transport`.
