# The rate of checkpoint uploads

A fixed rate of 32 MiB/s fell behind above 3.5x and after a bulk load, and needed an estimated 10 minutes for 20 GB after a wipe of all members.
Set to 400 MB/s, uploads reached 90-130 MB/s, because eight files each alternate one PUT and one GET. On a slow link, either rate kept the queue full.

## Design

- The **target** stores the missing bytes in 30 s. It is at least 32 MiB/s, and at most `--checkpoint-upload-rate`. From 8 to 64 files are in progress, in proportion to it.
- Each direction of the link has a `rateController`. Three chunks, one at a time, give the base latency. The rate then grows by a quarter in each round of at least 8 chunks and 200 ms.
- A round is congested if even its fastest chunk took 25 ms and a quarter longer than the base. The minimum ignores the store's variance and single timeouts.
  The rate falls to 60% of what was delivered, and that ceiling doubles in 5 minutes.
- The base is then measured again, which drains the queue. If the delay remains, the store or other traffic caused it, and the rate may grow again at once.

## Measurements

`TestPacerUsesSpareBandwidthWithoutStandingQueue` sends 21 GB with a target of 400 MB/s through a **model**: one FIFO link without other traffic, and a store of 20-80 ms. Three seeds:

| Link, MB/s | Rate, MB/s | Queue delay p99, ms | Maximum, ms |
|---|---|---|---|
| 12.5 | 10 | 75-86 | 602-802 |
| 125 | 95-100 | 0-29 | 259-334 |
| 750 | 367-378 | 0 | 0 |

## Limits

- The controller finds a link's limit by exceeding it, once every few minutes of uploading. The maxima above are those moments. The log's latency on a capped link is unmeasured.
- The chunks of one file are sequential, so an upload of few large files stays below its target.
- Chunks below 1.5 MiB give no samples. An upload of only such chunks keeps the last rate, or 2 MiB in flight if there is none.
- A server-side copy is not used. `Store.Copy` returns no checksum, and reading 20 GB back takes as long as uploading it on a full-duplex link.
  Comparing the copy's ETag with the MD5 of the local chunk would avoid that, except under SSE-KMS.
