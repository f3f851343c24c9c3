# A scan of the log spins on an entry of a lost chain

Status: fixed. The simulation found it: with a planted bug in the mirror, seed 30000000018 never ended.

A mirror returns `retry.ErrUnreadable` without any request for an entry of a dispensable chain whose buckets are lost. The scan repeated that read without a pause until the member had committed the position.
Simulated time then stood still. A real member would keep one core busy until its restore, which was not reproduced.

The scan now waits 100 ms before it repeats such a read or listing. `TestScanPausesAfterUnreadableEntry` covers the read.
