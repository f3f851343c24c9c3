# 34.3 The narrow window keeps itself in force

Status: fixed. Found by an independent model's check. A regression of [the admission of uploads](../upload-admission.md).

**Symptom.** A stock client sends puts of 3 KB at a steady rate over a long round trip, and one burst of 30-60 MB. Its puts then take one more round trip for ever.

**Cause.** Admitted requests that waited for their own `WINDOW_UPDATE` counted as the client's backlog, so 32 of them in one round trip renewed the narrow window.
The connection's gate also started at 32 KiB, and could not grow above a round trip of 0.5 s.

**Fix.** An admitted request leaves the backlog. The gate starts at the rate of the connection's last 250 ms, and adds the shortest round trip, up to 1 s, to its 0.5 s. An upload's hold lasts two such round trips longer.

| Round trip, puts a second | Median before the burst | After it, with the bug | Now | Puts that fail: with the bug, now, 0.4 |
|---|---|---|---|---|
| 80 ms, 700 | 160-170 | 240 | 192-248 (0.4: 179-206); 161-168 on quieter cores | Not counted, 98, 49 |
| 300 ms, 400 | 390 | 685 | 405-423 | Not counted, 0, 0 |
| 700 ms, 300 | 790 | Twice that | 784-868 | 65-98% for 6-9 s, 0, 0 |

These are single runs, six at once on six shared cores. Without the longer hold, 1,810 puts still failed at 700 ms. During the burst the median is still about twice that of 0.4.

**Cost.** A distant client that stops sending holds the shared gate for up to 3 s instead of 1.

**Tests.** `TestAdmittedUploadsDoNotKeepTheWindowNarrow` in `internal/api/transport`, `TestUploadWindowKeepsTheRateOfADistantClient` in `internal/api/admission`.
