# 55.1 After one stall of the store, a member that is cut off sends its clients away late

Status: fixed. A regression of the fix of [45.3](45.3-repeat-shortens-deadline.md), in no release. Found by an independent model's check, which also proposed the fix.

**How it showed.** After a stall of 1.1-2 s, the member was cut off before its next renewal. It ended the streams after 2.5 s instead of 0.5-1.3 s. Channels closed in 7 of 7 rounds with a TTL of 3 s, and in 2 of 10 with 5 s, against none before.

**Cause.** A stall counts only beyond a multiple of the last renewal's latency. The repeats used to get a renewal after a stall, which measured that again. An empty command answers them now.

**Fix.** Once no renewal is in flight, one empty command measures the latency again. Taking the latency of the repeats' command was not enough.

**Cost.** One command after each run of renewals that took 0.5 s or more.

**Test.** `TestOneSlowRenewalExcusesALaterStallOnlyIfTheLogStaysSlow` in `internal/api`. It calls the new step itself, so only the checker's script covers the call from the monitor.
