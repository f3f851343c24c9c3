# 38.1 A Go client that was idle for 30 minutes forgets its cluster

Status: fixed. Found by an independent model's check, by reading, and shown with gRPC on a simulated clock.

**How it showed.** The cluster was renamed. A client with the old `ClusterName` kept it, but after 30 minutes without a call, all its calls timed out.

**Cause.** gRPC closes the balancer of an idle channel. The balancer knows the selected cluster and the clusters that have had the name, so a client without a name also chose its cluster anew.

**Fix.** `DialOptions` disables the idle timeout, as the proxy already did.

**Cost.** An idle client keeps its connections. It sends nothing on them.

**Test.** `TestIdleClientKeepsRenamedCluster` in `client`.
