# One cut-off member ended the Go client's hasleader watches

Status: partly fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Ten watches ended with `no leader` beside two healthy members.

## Cause

The client passed the member's error on, and `clientv3` does not resume after it.

## Fix

The stream moves if another member answers a default read within the probe interval. A stream of renewals has no such check. A probe was rejected as the test: members pass it early in an outage, and the login for the resumption would then hide the outage.

## Cost

Up to three reads for each such stream, and up to one probe interval before the error in a real outage.

## Test

`TestLeaderWatchEndsOnlyIfNoMemberHasStore`, `TestSilentMemberDoesNotDelayRenewals`, `TestSilentMemberDelaysNoLeaderErrorByOneProbeInterval`.
`TestLeaderWatchMovesWhileStoreIsSlow` and `TestLeaderRenewalsMoveToMemberWithStore` are expected to fail.

## Independent check

An independent tester (a model) of the fix still got `no leader` with store requests of 1.1 s, because the read had only one probe interval.

A timeout of 5 s repaired that, but a second such tester found that it delayed renewals by 5 s while one member was silent: an outage of 3 s ended 10 of 12 sessions with a TTL of 8 s. That change is undone. A wait of one probe interval still ended one session in one of three runs, so renewals now skip the check.
As in 0.2, one cut-off member therefore ends a `KeepAlive` that has `WithRequireLeader`, and such a watch if default reads take over one probe interval.
