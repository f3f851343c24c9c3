# 7.11 The proxy refused gzip and failed /readyz; a returned member stayed unused

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

Compressed requests failed. `/readyz` failed when the member in the proxy's zone was not ready. No watch stream spread to a member after an absence of 130 s.

## Cause

The proxy did not link the compressor. Every health check preferred the same zone. gRPC's reconnection delay grows to 2 minutes.

## Fix

The proxy links gzip. A failed health check marks its member as not ready, so the next one asks another. The Go client reconnects every 2 s.

## Cost

Each Go client tries to connect to an absent member every 2 s.

## Test

`TestCompressedRequestIsServed`, `TestProxyIsReadyWithoutMemberOfItsZone`, `TestReconnectionStaysFrequentInLongAbsence`.
