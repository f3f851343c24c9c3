# 39.1 and 39.3 A backlog of large puts costs its connection's leases

Status: fixed. Found by an independent model's check of the fix of [34.3](34.3-narrow-window-persists.md). Release 0.4 has both; that fix made 39.3 likelier (18 of 18 runs against 8 of 18).

**Symptom.** One stock client renews 300 leases of 5 s, and fills its link with puts of 100 KB to 1 MB. All leases expire, although a lone renewal takes under 2 s.

**Cause.** In each turn grpc-go sends 16 KB of every writable stream, but only one renewal. Renewals keep up only if the client sometimes has nothing else to send. Four things prevented that:

| Cause | Fix |
|---|---|
| A request that had begun got its whole remainder, past the gate (39.1) | It passes the gate when the window narrows. Beside over two other incomplete requests, it gets 256 KiB at a time before that. |
| Below 32 waiting requests the window widened again (39.3) | With a keep-alive stream, two suffice. The requests of two round trips are subtracted, which replaces the first fix of 34.3. |
| The gate kept 0.5 s of uploads writable at all times, and a slow upload lost its hold after 1 s | With a keep-alive stream it admits in rounds of 0.5 s, and each arrives whole before the next. A hold lasts while its bytes arrive. |
| The connection's window of 4 MiB is 3.3 s at 10 Mbit/s | It starts at 1 MiB, and grows with the rate of the input |

Keep-alive channels that closed, of 300, one run each on shared cores:

| Link, puts in flight | Before | Backlog by age and bytes | And the smaller window | Final |
|---|---|---|---|---|
| 40 Mbit/s, 40 of 1 MB | 300 | 0 | 0 | 0 |
| 10 Mbit/s, 38 of 200 KB | 296 | 0 | | 0 |
| 10 Mbit/s, 20 of 1 MB | | 257 | 0 | 0 |
| 10 Mbit/s, 6 of 1 MB | | | 9 | 0 |
| 400 Mbit/s, 200 of 100 KB | 300 | | 300 | 0 |

The wrong guess was that only requests that wait long are a backlog. On the fast link each takes 0.5 s, and 200 of them still leave 15 renewals a second.
Four further mixes lose none with the final code.

**Cost.** Rounds leave the link idle for a round trip: 4.6 MB/s instead of 4.9 at 40 Mbit/s, and 43 instead of 48 at 400 (the latter on busier cores). A distant client loses more. A new connection sends 1 MiB in a round trip at first.
The proxy's own listener has no gate.

**Tests.** `TestBacklogOfLargeUploadsThatHaveBegunPassesTheGate`, `TestFewUploadsAreABacklogBesideRenewals` and `TestConnectionWindowGrowsOnlyOnAFastLink` in `internal/api/transport`; `TestUploadsBesideRenewalsArriveBeforeTheNextRound` in `internal/api/admission`.
