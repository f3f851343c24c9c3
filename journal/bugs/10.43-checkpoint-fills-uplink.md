# 10.43 A checkpoint fills its author's uplink

Status: fixed. An independent check (a model) found it.

**How it showed.** Four members on 30 Mbit/s wrote 1.8 MB/s of new values, which took 65% of each uplink. In the worst 5 s of a checkpoint, 17-25% of the writes failed or took over 1 s (`remaining/checkpoint-fills-uplink`).

**Cause.** Only the starts of the 2 MiB chunks were paced. Each PUT filled the uplink for 560 ms, and each GET that read it back filled the downlink as long. The upload's controller never saw the log's delay, so the log's window yielded first.

**Fix.** Uploads [yield to the log](../checkpoint-uploads.md#yielding-to-the-log). The body of a PUT is paced, and a read at a low rate takes several ranged GETs.

**Cost.** While the log measures a queue, a large upload takes about 120 s instead of 30 s, and one of 100 MB up to 6 minutes. Each upload starts slowly, for 1-2 s.

**Tests.** `TestPacerLeavesNoStandingQueueOnBusyUplink` was an expected failure. Its model had no log and no bodies, so it could not show a fix. It now has both, with the same limit of 25 ms, on four links.
Also `TestReadBesideCongestedLogTakesShortRangesAndEndsBeforeTimeout`, `TestUploadEndsWhileLogStaysCongested` and `TestEachByteOfBodyPassesPacer`.
