# A process restored from a memory snapshot

## Problem

The restored process has the incarnation, the next batch sequence, the random generator, the monotonic clock and the pins of
the original, which went on after the snapshot. In 0.1.2:

- The decoder's cache was keyed by batch ID, so the process applied its own copy in place of the stored batch. A peer could too.
- Results went to the callers of that sequence, whose write had not been applied.
- An entry with the original's barrier token proved a read that arrived much later.
- The first 75 bytes of the original's entry could match the restored process's candidate.
- A position that truncation had deleted looked pinned, and so like the tail.

## Options for batches

| Option | Result |
|---|---|
| A random incarnation for each batch | The set of applied batches loses its runs: 10,000 records, rewritten at each commit. |
| Compare payload and expiry time | Equal for a token or a repeated renewal, if both processes cut it in the same millisecond. They are paced alike, so that is likely. |
| Stop at an unknown batch of the own incarnation | An old duplicate looks the same, so it could fire falsely. |
| **Random bytes in every batch** | Chosen. A payload ends with a skippable zstd frame of 8 random bytes, which 0.1.2 ignores, and a token has a random sequence. |

A batch is the member's own only if the bytes are equal. A candidate now always starts with a token, which costs about 28 bytes for each
member and position. Random numbers come from the operating system, because the Go runtime's generator is part of the snapshot.
After the first foreign batch of its incarnation the process takes a new one; a write that had already taken the same ID times out.

## Pins

No request can show at no cost that a pin still exists, and a virtual machine's monotonic clock shows no gap. The `Date` of the
first response does. A date more than 10 s ahead of the estimate suspends the pins until a GET has shown that the first pinned
segment is not retired. The clock only prompts that check. With a `--log-retention` below 10 s it may not.

That check was not enough. A segment that is not retired yet has no pin either, so the collector deleted it while the process
read it. The simulation's restore of a prober found this in 3 of 100 restores, each as a false report of a missing entry. After
a jump the process now pins every segment again, which includes the check; 550 restores then passed. `snapshot.pml` has
one request, and so cannot show the difference.

## A backward step of the date

Seed 8000771007 violated agreement. The store's date stepped back by a year while the process was paused, so no response was ahead of its estimate.
It trusted its deleted pins, created the retired position 28 again, and applied that entry.

This is outside the promises. I4 trusts the store under a pin, and the guarantees assume that only its owner deletes one. They name the memory snapshot as a breach,
and this very result until it is noticed. I5 holds: with its pins intact, a member needs no date, and here the date only hastens the detection.

Counting backward steps too would catch this seed, but not a step as long as the pause, nor any pause below 10 s. Only a request after each response closes the gap, which doubles the latency.

The scenario of the memory snapshot had excluded all other faults, and the seeds of date jumps added theirs afterwards. They now delay a backward step, including the end of a forward jump, until the restore is over.
Forward steps during the pause, and all steps after it, remain. `TestMemorySnapshotPrecedesBackwardDateStep` runs the seed.

The seeds of date jumps also add their fault to the scenario of a `LeaseFault`, whose checker assumes that no member restarts. That is not corrected.
Of 200 seeds from 8000910000, 4 report a late expiry (6 report that or a low TTL at c17f23f1). With the restart alone, and no step of the date, 5 of 20 such scenarios fail alike.
300 seeds without a `LeaseFault` passed: `-scenario 'LeaseFault: '` selects them.
