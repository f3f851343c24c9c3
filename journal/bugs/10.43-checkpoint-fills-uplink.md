# 10.43 A checkpoint fills its author's uplink

Status: open. An independent check (a model) found it.

Four members on 50 Mbit/s wrote 1.8 MB/s of new values, which took 60% of each uplink. Several times during an upload, the author's uplink was full for 5-10 s, and it refused its own clients' writes.
That was up to 11-24% of the cluster's large writes, with a p99 of 2.5 s, in three of three runs. No write was refused before the first checkpoint, and no lease was lost.
Nine members on 80 Mbit/s refused none.

**Likely cause, not confirmed.** The [upload's controller](../checkpoint-uploads.md) finds the link's limit by exceeding it, and reacts only after eight chunks. The log's window reacts within one round trip, so the log yields first.

**Workaround.** A `--checkpoint-upload-rate` of 1.5 MB/s, below the uplink's spare bandwidth, cut the refused writes from 633 to 58, in one run each.

**Test.** The expected failure `TestPacerLeavesNoStandingQueueOnBusyUplink` in `internal/replica/checkpoint` models 2.5 MB/s of spare bandwidth. The p95 of the queue delay is 229 ms, against the 25 ms that faster links meet.
It shows only the suspected cause, and no refused write. A first version expected a delay of over 1 s, but the model's maximum is 819 ms.
