# The first calls wait 2 s if half of the endpoints are silent

Status: open

## Found by

An independent tester (a model) of the fix of [7.1](7.1-proxy-other-cluster.md).

## How it showed

One of two endpoints dropped packets. The first call of 5 of 5 new Go clients missed a deadline of 2 s. With 0.2, none did.

## Cause

`selectCluster` waits up to 2 s for the endpoints whose cluster IDs could change its choice.

## Fix

None was tried. A client cannot distinguish a silent endpoint from a slow one of the right cluster. Without the wait, up to 20 of 60 puts were acknowledged in another cluster, and a shorter wait allows that on slower links.

## Cost

None.

## Test

`TestFirstCallDoesNotWaitForSilentEndpoint` in `internal/proxy` is expected to fail.
