# Stopping, keeping the state, and repairing the bucket

In 0.1.2 three paths deleted the local database before anything was known of its replacement: a hash mismatch, a truncated log, and
a checkpoint so far ahead that a replay would be slower. With one deleted log object refilled by a new member, the first made every
healthy member discard the only correct copies.

## Telling a changed log from a wrong member

A hash mismatch looks the same in both cases, and the replay that decides it trusts the log.

| Option | Verdict |
|---|---|
| Stop at every mismatch | One member's bad memory would need an operator, and could stop the others. |
| A running checksum of entries in the replicated state | It changes a stored format, so it would protect nothing below feature version 3. It names no object, and lags a crash by the flush interval of 30 s. |
| A local ring of entry checksums, 2 MiB, written every 100 ms and not synced | **Chosen.** It names the object, works at every feature version, and also witnesses the entries that a killed member had not flushed. Each slot has a checksum, so damage only removes evidence. |

The ring is empty after an upgrade and covers 131,072 positions, so a database that loses an arbitration is also kept, in `diverged/`.

## Replacing a database

| Option | Verdict |
|---|---|
| Read the checkpoint once to verify it, delete, download | Doubles the download of every restore. Used only if the disk lacks room. |
| Download beside the database, then delete it | The log above the checkpoint may still have a gap. |
| Download beside it, and keep it until the first read barrier | **Chosen.** |

## What ends a stop

A supervisor restarts a member within seconds, and the evidence can disappear: after a rollback, other members overwrite and then
truncate the positions, and the stopped member would restore as after any truncation. So the stop is recorded in the data directory.

- A gap above the member's position leaves its state correct. It waits while another member runs, and otherwise exits. My first
  design kept that record too, but then one wrong member record would have blocked a member after its deletion.
- Lost or replaced entries that the member has applied can be checked again with the ring, so putting them back ends the stop.
- A conflict that the log found between two entries cannot be checked again, because the restarted log has not read both. It is permanent.

A member whose *newest* entry is missing stops instead of writing a checkpoint: later entries that others acknowledged may be gone too.

## Member records as witnesses

The highest record alone lets one wrong record block every start. The second highest misses the loss when one of two members
had stopped early. A record now counts fully if the log holds the entry that it names. Otherwise it counts as far as every member
that serves, or served later, has reported.

## A deleted prefix

A deleted prefix accepts every claim, so only another request can show the deletion.

| Option | Extra GETs at the reference load (computed) | Writes acknowledged after the deletion |
|---|---|---|
| Read `cluster.json` after each claim | 250 a second, and a round trip for each write | None |
| Read it together with each claim | 250 a second, and each write waits for the slower of two requests | One round trip |
| Poll every second | 7 a second, also when idle: $7 a month | 1 s, or any time after a pause of the process |
| **Read it with a claim if the last read is 1 s old, and wait if it is 1.5 s old** | At most 7 a second, and 0.7 when idle | 1.5 s |

A failed read does not hold a claim back, because it is no evidence. It does hold back a DELETE.

The old member's entries in the new log cannot be deleted: a late DELETE would remove the real entry that follows. They count as empty.

## Failures on the way

- The check of `cluster.json` first covered only claims. In simulation seed 977 a member whose batch another had carried read the entry
  by GET, and acknowledged it. Entries that are read now wait for the check too.
- With the marker of segment 9 expired and that of segment 15 present, a member at segment 9 was told to restore by its pin on 15,
  found its own segment not retired, and looped. A marker now retires every lower segment too.
- The survey warned of incomplete checkpoints in 56 of 1,500 simulation seeds. All had been dropped while they were read.
- Reading the repair showed that it would mark every checkpoint of a rolled-back bucket as damaged, and then delete the older ones that the rollback had
  brought back, before a new one existed. Nothing is deleted now while no checkpoint is usable.

## A 0.1.2 directory from a fork of the same second

The date check failed once in a loaded test run, and the member served the fork's keys. Timestamps come from a `Date` header with a
resolution of one second, so a fork whose writes all fall in the second of the copy keeps the date of the common part, and the
search found that entry. The state also records which batches it has applied, and each process has a random incarnation. The
check now asks that set about the batches of the last entries, which needs no clock while they have not expired.
