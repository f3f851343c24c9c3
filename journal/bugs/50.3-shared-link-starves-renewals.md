# 50.3 A backlog on several connections of one slow link costs their client's leases

Status: fixed for the reported case, and open for a smaller share of the link. Found by an independent model's check of the fix of [45.2](45.2-start-of-backlog-starves-renewals.md). Release 0.4 has it too.

**Symptom.** A stock client with three endpoints and 300 leases of 5 s starts 3,000 puts of 10 KB on a shared 20 Mbit/s, and loses 249-298. Only the first 3 s fail.

**Cause.** The connection with the keep-alive stream has a third of the link, so 1 MiB takes 1.25 s. A trace of the sweeps showed three delays, which together exceed the 3 s that a renewal has:

1. The client fills the connection's window of 1 MiB before it sends most headers, so the member sees the backlog only after 1.25 s.
2. Two sweeps pass until the window narrows.
3. The narrow window still admits 1 MiB.

**Fix.** A connection's window starts at 256 KiB, and holds the input of one sweep and two round trips, instead of two sweeps, and since [57.1](57.1-window-stops-growing.md) at least that of 1.5 sweeps. The narrow window admits 384 KiB.

Runs in which keep-alive channels closed, side by side on shared cores:

| Case | Before | After |
|---|---|---|
| The reported one | 7 of 9 | 0 of 6 |
| After three puts of 1 MB on that link | 5 of 5 | 0 of 3 |
| 10 Mbit/s | 1 of 1 | 0 of 3 |
| Five members | 4 of 4 | 2 of 9 |

The cases of 45.2, 48.1, 39.1 and 34.4 still pass.

| Attempt | Result |
|---|---|
| Only the initial window of 256 KiB | 299 leases lost |
| Only a narrow input of 256 KiB | None lost in the reported case, but 125 with five members, 109 with 6,000 puts, and 300 on 10 Mbit/s |
| Both, with a window of two sweeps | 298, 29 and 0 lost after three puts of 1 MB, which had grown the windows again |
| One sweep, with the round trips rounded down to sweeps | At a round trip of 120 ms, 64 puts of 100 KB in flight carried 16 MB/s in the first 4 s, instead of 26 |
| The final windows, with a narrow input of 256 KiB | No better with five members: 2 of 7 runs |
| The final sizes, and narrowing after one sweep | 0 of 8 runs with five members, but its control also had 0 of 8. Not adopted |

**Cost.** A new connection reaches its full rate later. At a round trip of 50 ms its first put of 1.4 MB takes 300-400 ms instead of 220-370, and 32 puts of 100 KB in flight carry 6-10% less in the first 3 s.
At 120 ms, 64 such puts carry 15% less in the first 6 s. Later rates are the same.
Beside a keep-alive stream the 2 KiB shrink above 192 waiting requests, instead of 512. With 1,000 on 40 Mbit/s, a put of 300 bytes takes 430-640 ms instead of 340-370.

**Open.** The smaller the connection's share, the longer these inputs take, as with five members. HTTP/2 also cannot take back a connection's window, so one that grew on a faster link stays at up to 4 MiB:
after six puts of 1 MB on the link without its cap, three earlier attempts lost all leases, and the final code none in its one run. Through the proxy, [50.4](50.4-proxy-backlog-starves-renewals.md) applies.

An independent model's check (58.1) showed it on a steady 20 Mbit/s too, after 3 s of puts of 1 MB. Channels closed in 3 of 20 runs, against 1 of 16 before the fix of 57.1, and 3 of 3 with 0.4.

**Tests.** `TestInputAheadOfRenewalFitsShareOfSlowLink`, whose last assertion is an expected failure, and `TestConnectionWindowGrowsWithRoundTripBelowOneSweep` in `internal/api/transport`.
