# The rate of checkpoint uploads

A fixed rate of 32 MiB/s fell behind above 3.5x and after a bulk load, and needed an estimated 10 minutes for 20 GB after a wipe of all members.
Set to 400 MB/s, uploads reached 90-130 MB/s, because eight files each alternate one PUT and one GET. On a slow link, either rate kept the queue full.

## Design

- The **target** stores the missing bytes in 30 s. It is at least 32 MiB/s, and at most `--checkpoint-upload-rate`. From 8 to 64 files are in progress, in proportion to it.
- Each direction of the link has a `rateController`. Three chunks, one at a time, give the base latency. The rate then grows by a quarter in each round of at least 8 chunks and 200 ms.
- A round is congested if even its fastest chunk took 25 ms and a quarter longer than the base. The minimum ignores the store's variance and single timeouts.
  The rate falls to 60% of what was delivered. That ceiling doubles in 2 s until three measurements agree within a factor of 1.4, and then in 5 minutes.
  It ends when the link delivers more, when 16 rounds have run at the target, or when the log's rate has halved.
- The base is then measured again, which drains the queue. If the delay remains, the store or other traffic caused it, and the rate may grow again at once.

## Measurements

`TestPacerUsesSpareBandwidthWithoutStandingQueue` sends 21 GB with a target of 400 MB/s through a **model**: one FIFO link without other traffic, and a store of 20-80 ms. Three seeds:

| Link, MB/s | Rate, MB/s | Queue delay p99, ms | Maximum, ms |
|---|---|---|---|
| 12.5 | 10 | 83-92 | 314-316 |
| 125 | 81-94 | 25-37 | 98-159 |
| 750 | 367-378 | 0 | 0 |

The bytes in flight are those of one latency limit at the present rate. Twice as many gave the same rates, with maxima of 602-802 and 259-334 ms.

## After a bulk load

The first controller trusted one congested round for 5 minutes ([6.48](bugs/6.48-uploads-slow-after-bulk-load.md)). In the same model:

| Ceiling | Stalls every 4 s, on a link of 2 GB/s | 21 GB, with 30 MB/s spare for the first 3 minutes | Queue delay at 125 MB/s |
|---|---|---|---|
| Doubles in 5 minutes | 21-23 MB/s | 570-592 s | p99 of 1-5 ms |
| Holds for 0.5-60 s, then grows by a quarter each round | Not run | 235-239 s | p99 of 73-99 ms, and a p95 of 100 ms at 12.5 MB/s |
| Doubles in 1, 7, 49 and 300 s as measurements agree | 258-273 MB/s | 228-232 s | p95 of 23-28 ms: at 49 s the rate stays long above the link's |
| **2 s, then 5 minutes** | 219-230 MB/s | 227-228 s | p95 of 0; p99 of 25-37 ms, from the two extra measurements |

On processes, a preload of 50 million keys at 48 MB/s had ten checkpoints in a row of 13-37 s, with up to 2.1 GB uploaded. An upload of 7.3 GB after a preload of 20 GB took 46 s, at a load average of 115.

## Limits

- The controller finds a link's limit by exceeding it, once every few minutes of uploading. The maxima above are those moments. The log's latency on a capped link is unmeasured.
- The chunks of one file are sequential, so an upload of few large files stays below its target.
- Chunks below 1.5 MiB give no samples. An upload of only such chunks keeps the last rate, or 2 MiB in flight if there is none.
- Other traffic than the log can confirm a ceiling and then end. The rate recovers about 6 minutes later.
- The store [copies](lazy-restore.md) the files that the newest checkpoint has. One checkpoint of 12.5 GB copied 6.8 GB and uploaded 1.0 GB in 32 s.
