# 7.22 A Go client with several proxies ignored one after a restore

Status: fixed

## Found by

A lead from a review of the fix of [7.1](7.1-proxy-other-cluster.md), confirmed by a developer (a model) with fake proxies.

## How it showed

Two proxies followed a restore, and the client connected to one of them again. When the other stopped, a call failed after a minute beside the working proxy.

## Cause

A proxy has no probe, so the client read its cluster ID once for each connection. The open connection kept the old ID, and the new one counted as another cluster.

## Fix

While endpoints disagree, the client reads the ID of each one without a probe again.

## Cost

One default read for each such endpoint and probe interval, for each endpoint that disagrees.

## Test

`TestProxyThatConnectsAfterRestoreGetsCalls` in `client`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- After a real restore, a restart of one proxy and a kill of the other, a put of a Go client with both succeeded (one run). The new test fails without the fix.
