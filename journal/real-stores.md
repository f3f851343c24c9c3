# Real stores

Until now the log was tuned on a store whose PUTs are independent and whose losers get a prompt 412. No cloud service could be
reached, so the presets follow documents: AWS's pages on conditional writes, R2's limits, and the measurements of S3 Standard in
the endive project (June 2025; PUT p50 / p99 of 65 / 112 ms, GET 27 / 113), as collected by the review of release 0.1.2.
The correlation of 0.9 is a guess that nobody has measured. Times below are simulated, p50 / p99 in ms, seven busy members.

## Losers

| Option | Result |
|---|---|
| Release 0.1.2 | On R2 each 429 slowed the cluster: 380 / 730. 409s were retried at once, a quarter above the budget. |
| Compare each member's winning and losing latencies, and scale the racers by the gain (not built) | SeaweedFS's 2 s losers look like a huge gain. Unneeded for correlated stores: five racers cost nothing there (115 against 113-130). |
| Control positions with one racer, to measure it directly (not built) | A slow control position delays all later ones, in the tail that racing exists for. |
| Count the losers that are rejected, or slower than four times a slow race | **Chosen.** With one racer, the hedges are the further samples, so racing resumes by itself. |

A rejection counts as a lost race only once the position is decided. Until then it is an unanswered PUT, so a store that answers
409 to everything is still reported as failing. 503 always counts as throttling, and 429 unless another claim is known.

Wrong guesses:

- One racer at the whole budget was worse than two (132-140 against 121-122): twice the positions are twice the slow PUTs that a write
  waits behind. With the interval of two racers it has 125-131, for half the PUTs.
- The 2 s losers of the first seconds stayed in the latency estimate, and one lost PUT was then hedged after 2 s. They are now left
  out as soon as a quarter of the recent losers are such.
- The self-test's four racers each needed a second of R2's limit, which nearly used up their retries. Three now stop at a rejection.

On R2 the periodic test of create-only PUTs gets 429 for its second PUT, which is no evidence. Only the start-up test covers that store.

## MinIO's errors

The review saw 2.7% of claims fail. With three racers and bodies of 200 bytes to 200 KB, 4.3-4.7% of PUTs failed with "server closed idle
connection", a reset or EOF; with 1 MiB none did. A trace shows why: after a 412, MinIO closes the connection without `Connection: close`,
unless much of the body is unread. Go's client pools it, and a request that takes it at once fails. Not reusing a connection after 412 would
cost a TLS handshake for most claims on AWS, and a hidden retry would report a member's own PUT as a lost race. The log already repeats
such a claim at once, so nothing was changed.

## A moderate load

100 writes and 100 reads a second on three members, 20-80 ms. The target was half the bill for 15% of p99.

| PUT budget | Racers | Write | Dollars a month |
|---|---|---|---|
| 250 | 3 | 42 / 76 | 2,606 |
| 100 | 3 | 52 / 91 | 1,300 |
| 100 | 2 | 52 / 90 | 1,253 |
| 100 | 1 | 63 / 89 | 1,026 |
| 75 | 1 | 63 / 93 | 870 |
| 50 | 1 | 65 / 99 | 639 |

No point has both: half the bill costs 17-20%. The bill was given priority. These rows also cut the GET budget, which the chosen policy
leaves alone, because a cluster with few writes may have many reads. The longer interval applies only while a position is undecided, so a
client that waits for each write is not paced. Members report their write rates to each other. The log's byte rate would have needed no
message, but confuses many small writes with a few large ones.

## The default budget

On S3's latencies, 100 gives 70 / 102 for $1,565, 250 gives 62 / 85 for $3,912, and 500 gives 58 / 77 for $7,823. The write p99 at full load is
the product's main figure, so 250 stays. Smaller loads, for which the bill matters most, now get the cheaper point by themselves.
