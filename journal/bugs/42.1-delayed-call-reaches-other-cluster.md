# 42.1 A call that is descheduled across a reconnection reaches another cluster

Status: fixed. Found by an independent model's check.

**How it showed.** `TestOtherClusterThatAppearsDuringRestartGetsNoCall` failed about once in 100 runs under load. On real processes, calls reached another cluster that had taken an address, also with a required cluster ID.

**Cause.** The picker approves a gRPC `SubConn`, and gRPC looks up its transport afterwards. `pickfirst` reconnects the same `SubConn`, so a call that paused between the two steps used a connection that no probe had identified.

**Fix.** A `SubConn` that has been ready never connects again: `replacingSubConn` in `client/subconn.go` shuts it down and creates another. A delayed call finds no transport, and picks again.
A monitor's late probe cannot describe the next connection either.

**Rejected.** A check in per-call credentials runs on the right transport, but adds work to each call, and gRPC does not repeat a call that it fails.

**Cost.** None per call. A GOAWAY cancels the probes in flight on its connection; calls and streams go on.

**Test.** `TestCallThatPausesAcrossReconnectionAvoidsOtherCluster` in `client`. Real processes whose address alternated between two clusters: 865 puts at the other cluster in 25 s before the fix, and none after.
