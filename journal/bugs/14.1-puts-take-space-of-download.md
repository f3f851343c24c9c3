# 14.1 Puts take the disk space that a download needs

## Found by

An independent check by a model, on unchanged programs.

## How it showed

Both members were wiped, and a client added keys while they downloaded 420 MiB to disks of 640 MiB (`wipes/download-fills-all-disks`). The disks filled before the download ended. None of 448 later reads succeeded, and the members closed their databases 22 times.

## Cause

The files of a partial database are sparse, so the space of their holes counted as free. The alarm also waited until the download had ended, because only then is a replaced database deleted.

## Fix

Each partial file follows its unallocated bytes through `fstat`, and the disk monitor subtracts their sum from the free space. The alarm may be raised during a download. Its compactions still wait for the end, because no blob file is rewritten before then. Afterwards 20 of 20 reads succeeded, under the alarm, and no database was closed.

The count of remaining chunks was rejected as the figure: after a restart it includes the chunks that are on the disk already, and would raise a wrong alarm. `fallocate` was rejected without a trial: it reserves nothing on a copy-on-write file system, and on tmpfs it allocates every page before the member can serve.

## Test

`TestPutsLeaveTheSpaceThatTheDownloadNeeds` in `tests/recovery`.
