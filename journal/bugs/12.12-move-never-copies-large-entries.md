# 12.12 `move` never copies large entries over a slow link

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** With 420 MB in entries of 1.4 MB and 50 Mbit/s, the command sent 1,857 MB in 301 s and did not finish. After the seal, that keeps the cluster down.

**Cause.** 64-256 transfers shared the link, each with a timeout that ignored the others. All expired together, and began again. Reads of the source and checkpoint chunks had the same fault.

**Fix.** All transfers of a move pass one `retry.TransferWindow`, which admits about 4 s of the measured rate, and extends each timeout by twice the time of the pending bytes.
A lost claim of a seal reads at most 64 KiB of its position, and larger entries are copied through the window once the log is sealed.

**Cost.** One listing for each step of the copy. After the seal, an entry of 64 KiB or more adds three round trips to the pause.

**Tests.** `TestTransferWindowFillsLinkWithoutRepeatedBytes` in `objectstore/retry`, and `TestMoveBoundsBytesInFlight` in `tests/operations`.
Cases `operator/move-never-copies-large-entries` and `operator/sealed-move-never-copies-burst`; the second passed before the fix too, in its one run.
