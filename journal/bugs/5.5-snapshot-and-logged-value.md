# 5.5 A backup outlasted a password change, and a value reached the log

Status: fixed

## Found by

An independent tester (a model) of access control.

## How it showed

An open Snapshot ran to its end after its user's password changed. A slow JSON put with a value that is not base64 had that value in the slow-request log.

## Cause

Snapshot was authorized only at its start. The log line had the whole error, in which the JSON decoder quotes its input.

## Fix

Snapshot checks its caller before each message. For a request that failed to decode, the line has only the status code.

## Cost

One permission check for each 256 KiB of a backup.

## Test

`TestRevocationEndsOpenStreams` and `TestSlowRequestLogOmitsTextOfUndecodableRequest` in `internal/api`.
