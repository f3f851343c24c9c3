# 34.3 The narrow window keeps itself in force

Status: fixed. Found by an independent model's check. A regression of [the admission of uploads](../upload-admission.md).

**Symptom.** A stock client sends puts of 3 KB at a steady rate over a long round trip, and one burst of 30-60 MB. Its puts then take one more round trip for ever.

**Cause.** Admitted requests that waited for their own `WINDOW_UPDATE` counted as the client's backlog, so 32 of them in one round trip renewed the narrow window.
The connection's gate also started at 32 KiB, and could not grow above a round trip of 0.5 s.

**Fix.** The requests that began in two round trips do not count ([39.1](39.1-large-puts-starve-renewals.md) replaced a first fix, measured below, in which an admitted request left the backlog). The gate starts at the rate of the connection's last 250 ms, and adds the shortest round trip, up to 1 s, to its 0.5 s. An upload's hold lasts two such round trips longer.

| Round trip, puts a second | Median before the burst | After it, with the bug | Now | Puts that fail: with the bug, now, 0.4 |
|---|---|---|---|---|
| 80 ms, 700 | 160-170 | 240 | 192-248 (0.4: 179-206); 161-168 on quieter cores | Not counted, 98, 49 |
| 300 ms, 400 | 390 | 685 | 405-423 | Not counted, 0, 0 |
| 700 ms, 300 | 790 | Twice that | 784-868 | 65-98% for 6-9 s, 0, 0 |

These are single runs, six at once on six shared cores. Without the longer hold, 1,810 puts still failed at 700 ms. With the final code, no put failed at 80 or 700 ms, and the median during the burst was at most 1.3 and 2.4 s (0.4: 0.6 and 2.1).

**Cost.** A distant client that stops sending holds the shared gate for up to 3 s instead of 1.

**Tests.** `TestUploadsThatWaitOnlyForTheirWindowAreNoBacklog` in `internal/api/transport`, `TestUploadWindowKeepsTheRateOfADistantClient` in `internal/api/admission`.
