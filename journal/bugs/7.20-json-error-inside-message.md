# 7.20 A stream put its error inside a large JSON message

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

A member stopped while it sent a revision of 30 MiB. The client read a complete line that was invalid JSON.

## Cause

The error line was appended although the previous message was incomplete.

## Fix

The response breaks off instead, without a line break. Completing the message was rejected, because a client would take it for the whole revision.

## Cost

The client sees a broken connection instead of the error's text.

## Test

`TestErrorInsideMessageAbortsTheResponse` in `internal/api/gateway`.

## Independent check

An independent tester (a model) of the API noted that the cut response still ended cleanly over HTTP/2, and with close code 1000 over a WebSocket.
The stream is now reset, and the code is 1011. Tests: `TestExpiredWriteDeadlineResetsHTTPStream` in `internal/api/transport`, `TestErrorInsideMessageIsNoNormalClosure` in `internal/api/gateway`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- A large JSON watch message over HTTP/1.1 broke off without a line break at a stop. So it did before the fix, so this run does not show the fix.
