# 6.27 A member of 0.1.2 damages the next cluster of its prefix

Status: ended in 0.4, because [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. Before: open; no fix is possible within the bucket's layout

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

After its prefix was deleted and initialised again, it acknowledged writes, and deleted the new cluster's entries.

## Cause

Release 0.1.2 reads `cluster.json` only at its start.

## Fix

None. Such a member acknowledges a write once its create-only PUT has succeeded, which it also does in an emptied prefix before any code of this release has run.
`init` cannot wait for it: a paused member sends no request, so its prefix equals one that never had members. Its DELETEs carry no condition and no cluster ID.

Only other key names would take the new cluster's objects out of its reach. That is what another prefix does. As a new layout it was not built: it would change every documented key,
and the old member would still acknowledge writes that the new cluster lacks.

## Cost

None.

## Test

The expected failure `TestPreviousReleaseStopsInPrefixOfAnotherCluster` in `tests/identity`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds.
