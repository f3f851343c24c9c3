# 7.9 The proxy ended streams that it could resume, and kept others without a member

Status: fixed

## Found by

Independent testers (models) of the proxy and of the manual.

## How it showed

A watch ended when its member stopped gracefully within a large response. With no member, renewals never ended, so the failsafe mode of Patroni 3.0.2 demoted its primary.

## Cause

Only `Unavailable` led to a resumption, and gRPC reports a cut message as `Internal`. Only `hasleader` streams had a limit on the wait for a connection.

## Fix

Streams also resume after `Internal`, `Canceled` and a plain end. They end with `Unavailable` after 5 s without a connection. A renewal that members have failed for 30 s ends its stream.

## Cost

Callers must reopen their streams if all members are unreachable for 5 s, as they must without the proxy.

## Test

`TestWatchResumesAfterAnyEndOfItsMember`, `TestStreamsAndLoginsEndWithoutMember`, `TestRenewalEndsIfEveryMemberTimesOut`.
