# 6.34 Another process on a killed member's peer port blocked a raise

Status: fixed

## Found by

An independent tester (a model) of recovery and the operator's tools.

## How it showed

120 s after the kill, `settings --feature-version 4` still named the member as live.

## Cause

The fix of [6.26](6.26-raise-stops-serving-member.md) took any listener for the member.

## Fix

The check starts a TLS handshake. A listener that answers in another protocol, or with a certificate for another name, no longer counts.

One that stayed silent or refused the handshake still did at first, because a paused or overloaded member looks the same, and the raise was the operator's to repeat.
Since the raise to version 5 is automatic, that wait would keep a member, or a whole cluster, from serving. Now only a certificate with the member's name counts.

## Cost

A member of 0.3 or earlier that has written no record for 90 s and completes no handshake within 2 s is passed, and exits when it resumes. It serves nobody in that state, and nothing is lost.
With a silent listener, the raise takes 2 s longer.

## Test

`TestOtherServerOnPeerPortDoesNotBlockRaise` and `TestSilentServerOnPeerPortDoesNotBlockRaise` in `internal/member`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- An HTTP server and another cluster's member on killed members' ports did not block a raise; a paused member did.
