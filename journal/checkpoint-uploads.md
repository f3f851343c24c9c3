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
| 12.5 | 10 | 70-83 | 291-316 |
| 125 | 95-99 | 1-5 | 98-159 |
| 750 | 367-378 | 0 | 0 |

The bytes in flight are those of one latency limit at the present rate. Twice as many gave the same rates, with maxima of 602-802 and 259-334 ms.
A ceiling that doubles in a minute raised the p99 at 125 MB/s to 37-47 ms.

## Limits

- The controller finds a link's limit by exceeding it, once every few minutes of uploading. The maxima above are those moments. The log's latency on a capped link is unmeasured.
- The chunks of one file are sequential, so an upload of few large files stays below its target.
- Chunks below 1.5 MiB give no samples. An upload of only such chunks keeps the last rate, or 2 MiB in flight if there is none.
- **Uploads still fall behind in a bulk load.** In two preloads of 20 GB on an idle machine, the first checkpoints took up to 36 s. Then one uploaded 2.3 GB in 108 s,
  and in the other run two uploaded 2.2 GB in 123 s and 6.6 GB in 270 s. That is 18-24 MB/s on an uncapped link, below the former fixed rate.
  *Inferred:* a busy store looked like a full link, and the ceiling, which takes 5 minutes to double, outlasted the load. Next, log the controller's decisions.
- The store [copies](lazy-restore.md) the files that the newest checkpoint has. One checkpoint of 12.5 GB copied 6.8 GB and uploaded 1.0 GB in 32 s.
