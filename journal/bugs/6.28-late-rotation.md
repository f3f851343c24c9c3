# 6.28 A late PUT of `rotate-keys` overwrites the next cluster's identity

Status: open

## Found by

A developer (a model), while fixing 6.1.

## How it showed

In a test, the prefix is emptied and initialised again while the PUT of a rotation is in flight. `cluster.json` then names the old cluster.

## Cause

The rotation checks the cluster ID before each attempt, but its PUT is unconditional.

## Fix

None. It needs If-Match, which Tailrace does not demand of stores, or a new key for the CA, which members of earlier releases would not read.

## Cost

None.

## Test

The expected failure `TestDelayedRotationKeepsIdentityOfNextCluster` in `internal/cluster`.
