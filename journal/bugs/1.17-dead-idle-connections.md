# 1.17 Silently dropped connections stop a lone member

Status: fixed

## Found by

An independent tester (a model) of the dependencies.

## How it showed

A proxy forgot 236 pooled connections, and the next write succeeded after 35 s.

## Cause

Each request took another dead connection from the pool, and waited for its timeout.

## Fix

If a request on a pooled connection has no response after 500 ms, the client closes every connection that has been idle since before that request.

## Cost

A slow response causes new handshakes for the connections that were idle meanwhile.

## Test

`TestUnansweredRequestClosesOlderIdleConnections` in `internal/objectstore`.
