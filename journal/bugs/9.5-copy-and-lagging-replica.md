# 9.5 Members of 0.1.2 join a copy, and a restore misses the newest writes of a lagging replica

Status: open; no fix is possible

Since 0.4, [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. The tests below that did so are deleted.

## Found by

The project had recorded it, and an independent tester (a model) of recovery reproduced it on real processes.

## How it showed

With one member of 0.1.2 on a prefix and one on its copy, the original bucket lacked a committed entry. With this release on the original, it lacked none.

`restore --from` a replica without the last two entries and the member records exited with 0. With the records it refused.

## Cause

Release 0.1.2 accepts every peer with a certificate from the CA, which a copy shares. Replication is asynchronous.

## Fix

None. In the first case only released code runs, as in [6.27](6.27-old-member-damages-new-cluster.md). An upgraded member refuses the peer (`TestCopyOfPrefixStaysSeparate`).

A replica that has received nothing since some moment equals, byte for byte, the complete replica of a cluster that stopped at that moment. `restore` must accept that one, and cannot ask the lost original.
It refuses if an object shows a later entry ([6.19](6.19-replica-hole.md)), and prints the time of the revision that it restores.

## Cost

None.

## Test

The expected failures `TestPreviousReleaseRefusesPreviousReleaseOnCopy` in `tests/identity`, which shows the link and not the loss, and `TestRestoreFromReplicaWithoutNewestEntriesNeedsConsent` in `tests/undo`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds.
