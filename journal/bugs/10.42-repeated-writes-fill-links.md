# 10.42 Repeated writes fill a member's only link

Status: mostly fixed, and open for large fleets. An independent check (a model) found it.

Where clients, peers and the store share a member's interface, the Go client's and the proxy's copies of refused writes displaced the log and the renewals.
The [retry budget](../retry-budget.md) bounds them.

**What remains.** A client without credit still repeats one write as a probe, and in a large fleet nearly every waiting write is its client's probe.
Five members on 20 Mbit/s were offered 5 MB/s for 15 s, whose first copies and the log together nearly fill the downlinks.

| Clients | Runs | Lowest commit rate of 5 s, MB/s | Normal after the burst, s | Keep-alive channels and leases |
|---|---|---|---|---|
| 600 Go clients, 16 KB | 5 | 0.3-0.8 | About 10 | **In one run, four closed and one lease expired** |
| 600 stock clients, 16 KB | 2 | 1.2-1.3 | 1-5 | None lost |
| 300 Go clients, 200 KB | 2 | 0.2-0.3 | 5-10 | None lost |
| 300 stock clients, 200 KB | 1 | 0.7 | About 5 | None lost |

Before the last change, and with 200 KB, `MaxAttempts` of 1 committed as much as stock clients and closed no channel. `DisableHedging` and a longer `AttemptTimeout` changed nothing.

**Test.** The expected failure `TestFleetDoesNotDoubleAnOverloadByRepetitions` in `client` shows the cause: in one run, 20 clients repeated their 20 refused writes 33 times in 5 s. It models no link.
