# Hedges follow the progress of the response

## Problem

Two copies of a large response on one link both miss the deadline ([7.38](bugs/7.38-hedged-large-read-times-out.md)). One copy misses it if its member slows or pauses ([7.44](bugs/7.44-suspended-hedge-misses-deadline.md)).
The client decided by probes and by a fixed share of the time. A probe waits behind a healthy response, and passes on a slow member, so it is wrong in both cases.

## Decision

The client reads the size and progress of each response from the HTTP/2 frames (`client/responsemeter.go`), and samples them every 50-250 ms while another copy waits.

- One more copy runs if the connection has had no data for two samples, or if the response would be late by a fifth even at the rate of all of the client's responses together.
- Only a second transfer shows whose link is slow. After two samples, the one that is behind is canceled, unless it is over twice as fast and would end first.
- A transfer that has won gets another competitor only if it stops, or its rate halves.
- Without a deadline, the first attempt now also goes on beside the later ones, and counts as late after 10 s.

## Rejected

| Option | Why |
|---|---|
| The rate of the response's own connection, with no cancellation | Concurrent reads looked like a slow member: 3 of 3 failed (7.44) |
| No margin | One of three reads that need 92% of their deadline got a competitor, and failed |
| Canceling a competitor only if it would end later | Beside another client's read, one of six reads failed after 7 MB of duplicates. TCP does not share a link equally. |
| Counting the bytes as a sign of health | Not built. Renewals would stay behind a large response on a member with a slow link. |
| A dialer instead of the deprecated `CredsBundle` | It sees only TLS records, ends gRPC's support of `HTTPS_PROXY`, and a caller's dialer replaces it |

## Figures

Three members on real processes, with `tc tbf`, and three reads for each cell. Times are in seconds, and "failed" counts missed deadlines. The deadline is 5 s unless the row says otherwise.
The runs shared three cores, and the first four rows and the last precede the margin and the factor of two.

| Case | Stock client | Go client before | Now | Proxy before | Now |
|---|---|---|---|---|---|
| 7 MB at 20 Mbit/s | 3.0 | 3.0 | 2.9-3.0 | 3 failed | 3.0 |
| 12, 6 and 4 MB together at 50 Mbit/s | 3.8-3.9 | 3.8-4.2 | 3.7 | 2 failed | 3.8-3.9 |
| 20 MB at 50 Mbit/s, no deadline | 3.6-3.8 | 3.4-10.6 | 3.5-3.6 | 3.5 | 3.7-3.9 |
| 12 MB, the member pauses, deadline of 1 s | 3 failed | 1 failed; 1.0 | 0.7-0.8 | 2 failed; 1.0 | 0.7 |
| 18 MB beside another client's 6 MB at 50 Mbit/s | 4.1 | | 4.3-4.7 | | 4.3-4.6 |
| 22 MB, the member's link drops from 100 to 25 Mbit/s | 3 failed | 3 failed | 2.7-3.1 | 3 failed | 3.1-3.4 |

A Go client behind one proxy failed all three reads of the first row until it stopped repeating calls there, and then took 3.0-3.2 s.

## Cost

- Traffic of other programs on the link can make a response look late. Its competitor then took 0.2-0.6 s of the link (the fifth row), so a call with less slack fails where a stock client succeeds.
- Each read of a connection parses frame headers under a mutex, and each response allocates once (not timed).
- A connection without TLS keeps its read buffer of 32 KiB, which gRPC would otherwise pool.
