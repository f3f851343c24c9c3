# 6.27 A member of 0.1.2 damages the next cluster of its prefix

Status: open

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

After its prefix was deleted and initialised again, it acknowledged writes, and deleted the new cluster's entries.

## Cause

Release 0.1.2 reads `cluster.json` only at its start.

## Fix

No change to this release can stop that program's DELETEs while both use the same keys. Stop all members before deleting a prefix, or use another one.

## Cost

None.

## Test

The expected failure `TestPreviousReleaseStopsInPrefixOfAnotherCluster` in `tests/identity`.
