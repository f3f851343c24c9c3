# The first calls wait 2 s if half of the endpoints are silent

Status: partly fixed; no fix is possible for the rest

## Found by

An independent tester (a model) of the fix of [7.1](7.1-proxy-other-cluster.md).

## How it showed

One of two endpoints dropped packets. The first call of 5 of 5 new Go clients missed a deadline of 2 s. With 0.2, none did.

## Cause

`selectCluster` waits up to 2 s for the endpoints whose cluster IDs could change its choice.

## Fix

If the choice is open 100 ms after the first report, the client asks the leading cluster which of the configured addresses are in its member list. Those count for it until they report themselves.
The question is part of the probe, because `MemberList` needs a login, which is itself a first call. The 100 ms let a prompt endpoint contradict a list that is out of date.

The wait stays for a silent endpoint that is not listed: its member's record has expired, it is configured under another name, or the members are of release 0.2.
The client then has the same responses as from another cluster beside a slow member of its own. Without the wait, up to 20 of 60 puts were acknowledged in that other cluster. A wait that follows the call's deadline was rejected for that reason.

## Cost

One more probe at such a start. A probe confirms, without credentials, whether an address that its caller names is that of a member.
Another cluster that still lists most of the configured addresses is chosen if their new owners are silent for 100 ms.

## Test

`TestFirstCallDoesNotWaitForSilentEndpointThatIsListed`, `TestProbeConfirmsOnlyRequestedAddressesOfMembers`.
`TestFirstCallDoesNotWaitForSilentEndpoint`, whose endpoint is not listed, is expected to fail.
