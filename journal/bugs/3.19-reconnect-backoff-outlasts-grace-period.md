# 3.19 Clients reconnected too late to renew after a downtime of all members

Status: fixed from feature version 3, among members of 0.3, unless the store's date steps

## Found by

An independent tester (a model) of the lease fixes.

## How it showed

After three members were down for 50 s, stock clients that called `KeepAlive` again lost 147 of 180 leases of 5-15 s. Release 0.2 does the same. In a crash loop (4 s down, 1.5 s up), they lost 63-102 of 360.

## Cause

gRPC's reconnect backoff grows with the downtime, up to 144 s with its jitter. A start gave at most 10 s. The ticks of the fix of bug 3.9 also added up the uptimes that such a client missed.

## Fix

A member that starts extends each lease by the time since its renewal that the lease clock has not counted, up to 144 s, less what a renewed lease has left anyway (`internal/replica/lease/reconnect.go`). Ticks log that period, so a member that starts later neither shortens nor repeats it. Both cases then lost no lease, in one run each.

Below feature version 3 a renewal has no date, so there is no such period. Members before 0.3 ignore it.

## Cost

An abandoned lease expires later by the downtime, up to 144 s, and the bound in the manual now includes that. A forward step of the store's date before a restart of all members has the same effect. Members log one tick a second while a lease has a reconnect period. A timer takes 8 more bytes.

Two tests had the earlier bound. `TestRestartOfAllMembersLeavesTimeToRenew` now expects 50-55 s from feature version 3, not 10-15 s. The simulation's 60 s for the last expiries grow by the possible reconnect period where they do not cover it.

## Test

`TestLeaseOutlastsTheReconnectBackoffAfterDowntime`, `TestLaterMembersNeitherShortenNorRepeatTheReconnectPeriod` and `TestCrashLoopLeavesTimeToReconnect` in `internal/replica/lease`. `TestLeaseWithoutADateOutlastsTheReconnectBackoff` is an expected failure.

## Steps of the store's date

The downtime is measured by that date. A forward step adds a reconnect period at a rolling restart, which is a regression, and a backward step removes it. No fix was tried;
the change stays, because an early expiry is worse than a late one. `TestForwardDateStepAddsNoReconnectPeriod` and `TestBackwardDateStepKeepsTheReconnectPeriod` are expected to fail.
The simulation's bound on the final expiries is looser than the manual's: it allows a renewal's whole age as downtime.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- After 50 s without a member, stock clients lost none of 45 leases with staggered starts (wiped at feature version 4, not wiped at 3), and abandoned leases ended within about 7 s of the formula, also in an idle cluster. They lost 32 of 45 beside a member of 0.2, as documented, and 34 of 45 after a backward step of the store's date (one run); after a forward step, a rolling restart kept an abandoned lease of 60 s for over 172 s.
