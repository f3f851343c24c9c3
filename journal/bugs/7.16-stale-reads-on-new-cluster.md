# 7.16 Stale reads timed out after a new cluster took the endpoints

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Every stale read of a Go client failed for the 45 s observed.

## Cause

The client learned a new cluster ID only from a response, and each read waited for the revision of the old cluster.

## Fix

The balancer passes its choice of cluster to the revision tracker, and each attempt takes the revision anew.

## Cost

The first attempt still times out. A stale read takes one more mutex.

## Test

`TestStaleReadReachesNewCluster`.
