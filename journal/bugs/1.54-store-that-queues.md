# 1.54 A store that queues beyond its capacity

Status: fixed. Azurite and fake-gcs-server answer late instead of with status 503. The pace of requests followed only refusals and queued bytes, so the store's queue grew until every request timed out.
A simulated store of 150 requests a second reproduces it: three members committed no write.

The request budget is now divided by `1 + (latency - 150 ms) / 40 ms`, where the latency is the least of the last eight requests. That store then has a write p50 / p99 of about 0.7 / 1.4 s (`TestRequestRateFollowsStoreThatQueues`).
`TestFaultsOnRealStores` uses the default budget again.

With 50 requests a second for three members, or 100 for seven, the first second still queued 8 s of requests. The tail check then expired, and the cycle repeated, which an independent model's check of 0.4 confirmed on real processes.
Slowing the repeated GETs too made a store with a steady 2.5 s fail its calls. An [adaptive limit on the GETs in flight](../store-request-limit.md) now ends the cycle. Calls still fail once, until the queue of the first seconds has drained.

**Slow accepts.** Azurite on too few cores accepted no new connection while two members kept it busy, so a third did not start. `TestFaultsOnRealStores/azurite` failed so on four cores beside three other stores, twice with the limit and once without.
On four busy cores, 0.4 and this release each failed 2 of 2 runs, and opened 13,000-16,500 connections in 90-100 s, while Azurite's accept queue stayed full. The limit does not bound connections: a GET on one that is not accepted is overtaken, and counts as lost.
A [limit on the connections that are being opened](../store-request-limit.md#connections-that-are-being-opened) now does.

**Tests.** `TestWritesCommitOnAStoreOfVerySmallCapacity` in `internal/log`, and `readlimit_test.go` in `log/logstore`, and `diallimit_test.go` in `objectstore/storehttp`. Case `remaining/store-that-queues`.
