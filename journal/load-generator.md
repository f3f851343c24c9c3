# Load generator

The generator has to apply the reference load to Tailrace and to etcd, check every answer, and not be the limit.
All figures here come from a 32-core machine with a load average of 30 to 95 from other work, so they are upper bounds.

## Placing 250,000 watches for 100,000 events/s

That is about 13 events per changed key. With Zipf 0.99 over a million keys, watches drawn from the write distribution
would deliver over a hundred times too many events, and uniformly drawn single-key watches about a fiftieth of the target
(both calculated, not run). So each watch aims at a write probability: the remaining sum divided by the remaining count.
Keys hold their rank's hexadecimal digits in reverse, which scatters hot keys and gives every prefix a closed-form probability.
Measured: 10,463 events/s for a target of 10,000 (etcd), and 30,574 for 30,000 (Tailrace).

## Finding gaps in watches

- One auditing watch on all keys for each shard: exact, but 90 MB/s at 10x. Rejected without building it.
- Following each key's `version`: misses a put just before a delete, and needs state for every key under a prefix. Rejected.
- Chosen: each watched range keeps its last 64 or more known revisions, from acknowledged writes and from all of its watches.
  A watch that steps over one has a gap. Progress requests extend that to quiet watches and to the end of the run.

## Watch latency across machines

Clock offsets of tens of milliseconds are as large as the latency. A value carries its writer's ID and monotonic send time,
and a shard times only its own writes: a 1/n sample with no offset to estimate.

## Failover

The first version left an endpoint after one failed probe if another endpoint then answered. With an etcd member killed and
another paused on the overloaded machine, 4,000 clients disconnected 15,087 times in 35 s, and no endpoint's clients stayed
undisturbed. Now the endpoint must fail again after the other has answered. That run was not repeated.

## The generator's own cost

At 0.3x with 4,000 connections (22,000 requests/s, 30,000 events/s) it used 3.4 to 3.9 cores. In the profile, gRPC's calls,
writer and reader take about a quarter each, of which system calls are 16% of the total; building requests and checking
their answers take about 4%. A hand-written HTTP/2 client could cut that, but by calculation a shard with 130 MB/s is limited
by its network at about 0.7x anyway, and grpc-go is what real clients use. It was not built.

With `GOGC=400`, collections came every 4 to 5 s and marked for 230 to 440 ms, with 50 to 60 MB of goroutine stacks.
Most of that is mark assists, so a collection stalls nearly every request.

| Variant, at 0.2x with `GOMAXPROCS=8` and a 2 GB limit, run alternately | Mark time | Scheduling lag p99 |
|---|---|---|
| Collect at the memory limit | 143-182 ms | 83, 111 ms |
| Force a collection halfway to the limit | 167-374 ms | 199, 487 ms |

The guess was that the runtime starts too late and that more headroom would remove the assists. It did not: they stayed at
0.8 to 1.7 s of CPU per cycle, and cycles became more frequent. So the generator collects only at `--memory-limit`, and
reports the seconds in which it did. Fewer goroutines for each connection, which needs a client other than grpc-go, would shorten the stall.

## A gRPC client of its own

The decision above did not survive the test bed, where the network is no limit and one member's share of 16x has to come from 8 cores:
162,000 requests and 224,000 events a second on 571 connections, or at most 49 µs for each request.

A prototype that checked nothing took 35 µs with an event loop on raw sockets, most of it in the kernel. An event loop would have meant
rewriting every check, retry and failover as a state machine, and has no TLS. Chosen instead: keep one goroutine for each operation, and
replace only the transport. The caller writes its own frames to the socket, one goroutine reads each connection, and one timer for each
connection replaces a context for each call. Headers still pass through an HPACK encoder with a changing `grpc-timeout`, as grpc-go's do.
A precomputed header block would save about 5% by the profile, but would spare the server work that real clients cause, so it was not built.
Control connections and the services scenario keep grpc-go.

All runs are on a quiet 32-core AMD EPYC VM, three of each variant, alternately. The member has 16 cores and only 1x of foreign writes, so that it is not the limit:

    testbed --tool BINARY --heap-warm-up-scale 0 --member-cores 0-15 --probe-cores 16 --store-cores 17-18 --log-only-cores 19-23 \
        --load-flags '--scale 16 --event-rate 10400'

| Variant | Reads delivered | Cores | µs a request | Lag p99, ms | Collections |
|---|---|---|---|---|---|
| grpc-go; 10 s, 4 GB | 77-80% | 7.8 | 60-63 | 324, 356, 381 | 6 |
| Own transport; 10 s, 4 GB | 94, 100, 100% | 6.3-6.4 | 39-42 | 42, 49, 299 | 2 |
| Own transport; 20 s, 8 GB | 76, 99, 100% | 5.8-7.1 | 42-47 | 44, 131, 746 | 2 |
| The same, decoding without allocation | 100% | 5.8, 6.4, 6.6 | 36-41 | 5, 6, 7 | 0 |

The run with 746 ms lost 3.9 cores of the member to the host. grpc-go's 60 µs flatter it: that far behind, it sends many requests with
each write, and spent 6% of its time in the kernel where the new client spends 29%.

With the transport alone, the profile was flat, with no function above 4%, and the lag came with the collections. Decoding reads and events into reused
messages saves little CPU, but cuts allocation to about a fifth (one collection in 4 s became none in 16 s, at 2x with a 600 MB limit), and the lag goes with it.

## The probe's timer

An idle Go process waits in `epoll_wait`, whose timeout is in milliseconds, so its timers fire up to a millisecond late, and
latency counts from the intended send time. The probe therefore sleeps on a timerfd. Its gain was not measured by itself.

## Services on the stock client

Leases were lost under password authentication because `clientv3` logs in again for each stream and gives a lease up by its own clock.
The generator's clients do neither, so that scenario uses `clientv3` unchanged. Interceptors observe the logins and refusals that it hides.
