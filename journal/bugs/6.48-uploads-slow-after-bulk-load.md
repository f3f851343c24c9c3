# 6.48 Checkpoint uploads slow down during and after a bulk load

On an uncapped link, uploads fell to 16-24 MB/s in three of three preloads of 20 GB, below the fixed 32 MiB/s of 0.3. Checkpoints took 91-270 s.

**Cause.** A trace of the controller showed one round whose fastest chunk took 122 ms, while the processors were busy. That set a ceiling of 16 MB/s, which took five minutes to double.
A real limit beside a bulk load outlasted the load in the same way.

**Fix.** The ceiling rises slowly only after three measurements agree. It ends when the link delivers more, or when the log slows down. [The design](../checkpoint-uploads.md) has the options.

**Tests.** `TestPacerDoesNotTakeStallsForFullLink` and `TestPacerRegainsRateAfterBulkLoad`.
