# 6.48 Checkpoint uploads slow down during and after a bulk load

**Open, and a regression.** On an uncapped link, uploads fell to 18-24 MB/s in two of two runs with 20 GB, below the fixed 32 MiB/s of 0.3. Checkpoints took 108-270 s.
The suspected cause is the ceiling in `replica/checkpoint/ratecontrol.go`, which recovers slowly. [The restore's measurements](../lazy-restore.md) have the runs.
