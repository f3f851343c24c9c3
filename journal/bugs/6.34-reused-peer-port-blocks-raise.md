# 6.34 Another process on a killed member's peer port blocked a raise

Status: partly fixed; no fix is possible for the rest

## Found by

An independent tester (a model) of recovery and the operator's tools.

## How it showed

120 s after the kill, `settings --feature-version 4` still named the member as live.

## Cause

The fix of [6.26](6.26-raise-stops-serving-member.md) took any listener for the member.

## Fix

The check starts a TLS handshake. A listener that answers in another protocol, or with a certificate for another name, no longer counts.

One that stays silent or refuses the handshake still does, until it ends or the record is deleted after an hour. A paused or overloaded member does the same, and a raise would stop it.

## Cost

With a paused member, the refusal takes 2 s.

## Test

`TestOtherServerOnPeerPortDoesNotBlockRaise` in `tests/identity`. `TestSilentServerOnPeerPortDoesNotBlockRaise` is an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- An HTTP server and another cluster's member on killed members' ports did not block a raise; a paused member did.
