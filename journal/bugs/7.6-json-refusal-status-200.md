# 7.6 A refused JSON put over HTTP/2 got status 200

Status: fixed

## Found by

An independent tester (a model) of access control.

## How it showed

A put with 17 `Grpc-Metadata-` headers got status 200 and an empty body, and was not applied.

## Cause

The transport encoded its own refusals for gRPC, whose errors have status 200. It also counted metadata that no handler reads.

## Fix

A request that is not gRPC gets the HTTP status of the error, also when memory is short. Unread metadata is dropped, as over HTTP/1.1.

## Cost

None.

## Test

`TestJSONPutOverHTTP2GetsStatus200OnlyIfApplied` in `internal/api`.
