# 1.42 After a missed pin, a late PUT is reported as two winners

Status: fixed for deleted log stores. Open for a missed pin: an attempt was undone, because it hid a real overwrite

## Found by

The simulation, during the fix of [1.39](1.39-late-put-after-missed-pin.md).

## How it showed

A resumed member stopped with `has two winners` on a store that had overwritten nothing. It should have restored a checkpoint. This was not shown on real processes.

## Cause

The collector missed the member's pin and deleted an entry that the member knew. A late PUT then created that position again. `compareResponse` trusts the pin, and does not read the retirement marker.

An operator who deletes the entries of a replaced [log store](../mirrored-log.md) before its marker causes the same stop, in 2 of 400 seeds that suspend a member across that deletion.

## Fix

In a chain that two checkpoints supersede, a second winner now causes a restore: no pin holds an operator's deletion back, so the response is no evidence against the store. The peers still run their self-tests.

None for a missed pin. Reading the marker is not enough: a retired segment whose pin the collector has seen is still complete, so that would also hide a real overwrite there.

The attempt used the checksums that markers hold since [9.14](9.14-full-disk-deletes-last-copy.md). After the conflict, the log reported a truncation instead if three checks passed:

- The marker has the checksum of the entry that the member knows.
- Another position of the segment is deleted, which shows that the pin was missed.
- A self-test shows that the store refuses overwrites.

That passed this bug's test, but not a second run. There the collector has deleted the rest of the segment, and the store lets the same PUT overwrite the entry, once.
The member resumes with the same response, the same marker and the same objects in both runs, so no check of them can restore in the first and stop in the second.
The overwrite is of a retired position, but the member is the only witness of a store that breaks create-only PUTs. A needless stop loses no data, so it stays.

## Cost

None.

## Test

`TestLatePutInDeletedChainIsConflictOnlyWhileChainIsNeeded` covers the log stores. `TestLatePutAfterMissedPinIsNoConflict` in `internal/log` is expected to fail. `TestOverwriteAfterMissedPinStopsTheMember` is the second run: it passes, and failed with the attempt.
