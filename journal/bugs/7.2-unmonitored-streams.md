# 7.2 Streams stayed on a failed member

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

Leases expired and watches went silent when one member failed: after `Sync`, after an outage of the store of 105 s, or if the proxy's callers held only streams.

## Cause

gRPC keeps a removed connection for its streams, but their monitor ended. Member records expire in an outage, so the member list shrank. The proxy took tokens for its listing only from unary calls.

## Fix

A monitor runs until its last stream has ended, and probes through another connection to the same member. Without one, the streams move once they are silent, or after 10 s. Ending them at once was rejected, because that cancels the calls of a draining member.
The proxy keeps an endpoint while it is listed or usable, and takes tokens from renewals and new streams. A member keeps listing another one until it has itself written its record for 90 s without a gap.
A proxy without a certificate whose callers only hold watches still finds no member that joins after the last of them began.

## Cost

After an outage or a start of the listing member, a dead member can stay in the list for 90 s longer.

## Test

`TestStreamOnReplacedEndpointStaysUntilItsMemberFails`, `TestStreamLeavesMemberThatCannotBeProbed`, `TestUnlistedMemberIsKeptUntilItIsGone`, `TestCallerWithOnlyStreamsFailsOver`, `TestOutageDoesNotShrinkAdvertisedMembers`.
