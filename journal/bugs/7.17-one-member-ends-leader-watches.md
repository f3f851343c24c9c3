# 7.17 One cut-off member ended the Go client's hasleader watches

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Ten watches ended with `no leader` beside two healthy members.

## Cause

The client passed the member's error on, and `clientv3` does not resume after it.

## Fix

A watch stream moves if another member answers a default read. The read goes on for up to 10 s while that member passes probes, so a slow store has time and a silent member has one probe interval.
A probe alone was rejected as the test: members pass it early in an outage, and the login for the resumption would then hide the outage.

A stream of renewals cannot wait for that check. The client opens it again on a member that has not failed, and repeats the unanswered requests, without an error for `clientv3`.
The check runs beside it. The caller gets `no leader` once the check fails, or every member has.

## Cost

One read of each other member, and its probes, for each such stream. In a real outage, the error comes when the last member notices it, not the first.

With 12 clients on three real members, one run each, before and after the change for renewals:

| Fault | Before | After |
|---|---|---|
| One member cut off | 2 `KeepAlive` channels closed | None |
| An outage of the store: the last channel closes after | 2.6 s | 2.6 s |
| The same, with one member paused | 3.5 s | 3.6 s |
| An outage of 3 s with one member paused, TTL 8 s, three runs | 1 session ended in each | None |

## Test

`TestLeaderWatchEndsOnlyIfNoMemberHasStore`, `TestLeaderWatchMovesWhileStoreIsSlow`, `TestLeaderRenewalsMoveToMemberWithStore`, `TestSilentMemberDoesNotDelayRenewals`,
`TestSilentMemberDoesNotHideOutageFromRenewals`, `TestSilentMemberDelaysNoLeaderErrorByOneProbeInterval`.

## Independent check

An independent tester (a model) of the fix still got `no leader` with store requests of 1.1 s, because the read had only one probe interval.

A timeout of 5 s repaired that, but a second such tester found that it delayed renewals by 5 s while one member was silent: an outage of 3 s ended 10 of 12 sessions with a TTL of 8 s. A wait of one probe interval still ended one session in one of three runs, so renewals do not wait for the check.

A third such tester found that a `KeepAlive` through three proxies without any member never got `no leader`. Each move ended the check of the previous one, and the first proxy no longer counted as failed when the last one did.
Only a response now ends the checks. `TestRenewalsEndIfEveryEndpointReportsOutageLate` shows it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- 16 hasleader KeepAlive channels survived each member's loss of the store in turn, and closed within 1.7 s in an outage. Regression: through three proxies without any member, they stayed open for over 45 s instead of 5 s. Watches with a slow store were not run.
- Renewals through one, two and three proxies ended 5, 10 and 15 s after all members were killed.
