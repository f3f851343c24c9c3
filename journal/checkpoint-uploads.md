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

## Yielding to the log

The controller above made the log yield first ([10.43](bugs/10.43-checkpoint-fills-uplink.md)). The limit is the link's spare bandwidth: 1.3 of 3.75 MB/s in that case. One unpaced chunk is a queue of 560 ms, whatever the mean rate.

- `logYield` limits the bytes in each direction. It samples the log's queue delay every 50 ms, and falls to 70% after two samples of 40 ms or more.
- A PUT's body passes it in slices of 32 KiB. A read takes ranged GETs of 100 ms at the limit, and at least 128 KiB, so from 21 MB/s it is one GET again.
- Each upload starts at the **minimum rate**: that which stores all but 64 MiB in 120 s, and at least 256 KiB/s. A paced request's timeout allows for that. A load that outruns the uploads thus raises their minimum, and checkpoints keep up.
- The limit grows by a fifth in each sample until the first queue. After a queue it grows by exp((t/T)^3). T doubles from 1.5 to 32 s while queues follow growth, and is reset by one at a steady rate.
- It ends at twice the target. The older controller takes samples only then, so traffic that the log notices sets no ceiling of minutes. That controller stays for an idle log, which measures nothing.

On processes, the share of writes that failed or took over 1 s in the worst 5 s of `remaining/checkpoint-fills-uplink`:

| Variant | Runs |
|---|---|
| Before | 20%, and 17-25% on release 0.4 |
| Paced PUTs only | 17%. The read-back still filled the downlink, which the bug's first analysis had missed |
| Also ranged GETs, with a minimum of 640 KiB/s | 0%, 6%, and 19% beside busy processors. That minimum and the peaks of the writes filled the uplink |
| **A minimum of 256 KiB/s** | 0%, 0% and 0%, side by side. The checkpoint was verified within about 45 s of the load's end |

In a **model** with one FIFO link of 3.75, 6.25, 12.5 and 125 MB/s, of which the log takes 60%:

| Growth after a queue | p95 of the log's delay, ms | Why not |
|---|---|---|
| 0.3% a sample for 8 s, then 3% | 60, 44, 65, 49 | Meets the queue every 8 s. By arithmetic, a stall of the process every few seconds would hold it at the minimum |
| Cubic; T is reset by a queue at the target rate | 22, 20, 43, 123 | Fast growth passes the target before the queue shows, so T never grew |
| Cubic; T doubles if two queues begin at similar rates | 22, 20, 43, 24 | The overshoot depends on T, so the rates disagreed |
| **Cubic; T doubles if the queue follows growth** | 19, 22, 17, 23 | The maxima are 140-250 ms, and the uploads use 65-76% of the spare bandwidth |

The first row is one upload, and the others are ten in a row. Only the last has the final minimum rate. With a false queue of 200 ms every 2, 3 or 10 s, an upload of 31 s takes 36, 33 and 31 s.
After 20 s of reads that take 75% of the link, one of 30 s ends at 53 s.

Not built: smaller chunks on a slow link. They would serve both directions, but a file's chunk size outlasts the congestion, and multiplies its objects by up to 16.

The changed timing made `TestOpenThatOutlastsTheLogRetentionKeepsItsCheckpoint` fail, as 8 of 40 other seeds already did. A first guess, a race with the drop of the checkpoint, was wrong.
A restoring member reports progress only when a range is complete, which took up to 9 s on that link, and the collector allowed the retention and 5 s. With 16 s, none of the 40 seeds fails.

## Limits

- A delay of 40 ms that has another cause, such as a lack of CPU, holds an upload at its minimum rate. The log since the last checkpoint, and so a replay, is then longer: a large upload takes 120 s instead of 30, and one of 100 MB up to 6 minutes.
- A log that grows faster than the link's spare bandwidth raises the minimum rate until writes are refused.
- Beside an idle log, the controller finds a link's limit by exceeding it, once every few minutes of uploading.
- The chunks of one file are sequential, so an upload of few large files stays below its target.
- Chunks below 1.5 MiB give no samples. An upload of only such chunks keeps the last rate, or 2 MiB in flight if there is none.
- Beside an idle log, other traffic can confirm a ceiling and then end. The rate recovers about 6 minutes later.
- The store [copies](lazy-restore.md) the files that the newest checkpoint has. One checkpoint of 12.5 GB copied 6.8 GB and uploaded 1.0 GB in 32 s.
