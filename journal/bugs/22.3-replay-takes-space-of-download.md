# 22.3 The replay takes the space of the download

## Found by

An independent check by a model of the fix of [14.1](14.1-puts-take-space-of-download.md).

## How it showed

A checkpoint had 160 MiB. The log then deleted seven eighths of it and added 160 MiB, which fitted disks of 320 MiB. After a wipe, both members filled their disks while they were partial, and stayed down. Release 0.4 does the same, and 0.3 serves.

## Cause

A partial database rewrites no blob file, so it needs the whole checkpoint and all that the log has written since. No alarm can refuse a committed entry, and on a full disk the download cannot end.

## Fix

Before apply takes the last eighth of the disk (at most 256 MiB) that the download does not need, it waits for the download, which then runs at full speed, and for the rewrites. A member that serves waits at half of that.

With that alone, both members served, but stayed under NOSPACE with 51 MiB free, because Pebble stops at 25% of garbage. For 30 s after a reclaim it now rewrites down to 5%, which left 87 MiB free.

**Cost:** on a disk that is nearly full, a member serves only after its download. A short disk rewrites more, and the next checkpoint uploads that.

## Test

`TestReplayLeavesTheSpaceThatTheDownloadNeeds` in `tests/recovery`.
