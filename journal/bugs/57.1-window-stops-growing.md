# 57.1 A connection's window stops growing once its round trip has risen

Status: fixed. A regression of the fix of [50.3](50.3-shared-link-starves-renewals.md), in no release. Found by an independent model's check, which also proposed and measured the fix.

**How it showed.** A connection's round trip rose from 0 to 300 ms. Eight puts of 1 MB in flight then carried 0.5 MB/s and missed their 5 s, against 9 MB/s before.

**Cause.** The window held the input of one sweep and two of the *lowest* round trips. With that near 0, a sweep whose input was one window never raised it.

**Fix.** It holds at least the input of 1.5 sweeps. The rate was 9 MB/s again after 6 s, and 8 runs of 50.3 and its variants closed no channel.

**Cost.** More input can precede a renewal. In the model of `TestInputAheadOfRenewalFitsShareOfSlowLink` it takes 1.43 s, so **that test's limit rose from 1.25 to 1.5 s**. A renewal has about 3 s.

**Test.** `TestConnectionWindowGrowsWithRoundTripBelowOneSweep` in `internal/api/transport`.
