# 10.42 Repeated writes fill a member's only link

Status: fixed for writes above 4 KiB. An independent check (a model) found it.

## How it showed

Where clients, peers and the store share a member's interface, the Go client's and the proxy's copies of refused writes displaced the log and the renewals.
The [retry budget](../retry-budget.md) bounded them for one client. But a client without credit still repeats one write as a probe, and in a large fleet nearly every waiting write is its client's probe.
Five members on 20 Mbit/s were offered 5 MB/s for 15 s, whose first copies and the log together nearly fill the downlinks.

| Clients | Runs | Lowest commit rate of 5 s, MB/s | Normal after the burst, s | Keep-alive channels and leases |
|---|---|---|---|---|
| 600 Go clients, 16 KB | 5 | 0.3-0.8 | About 10 | **In one run, four closed and one lease expired** |
| 600 stock clients, 16 KB | 2 | 1.2-1.3 | 1-5 | None lost |
| 300 Go clients, 200 KB | 2 | 0.2-0.3 | 5-10 | None lost |
| 300 stock clients, 200 KB | 1 | 0.7 | About 5 | None lost |

## Cause

A member refused a write only after it had crossed the link.

## Fix

In such an overload a member [admits a write by its length](../upload-admission.md), and lets the client send it only then. A repetition costs 2 KiB, whatever the size of the write.
The retry budget stays, because it alone bounds the copies of small writes.

## Test

`TestRefusedWritesDoNotCrossCongestedLinks` in `internal/api`, and those in `uploads_test.go` of `transport` and `admission`.
A fleet repeats as often as before, so the bug is **open for writes of up to 4 KiB**, which never start the limit (32.2: an independent model's check found that the documents said 2 KiB), and for [some transactions](27.3-large-reads-wait-as-uploads.md). `TestFleetDoesNotDoubleAnOverloadByRepetitions` in `client` is expected to fail with those.
