# Client listener and request path

The gRPC server measured here was grpc-go's. [grpc-cost.md](grpc-cost.md) describes its replacement.

## Problem

One port must serve gRPC and HTTP/1.1, survive a restore, and spend little CPU per request. The
target is half of etcd's.

All figures come from one member (`tailrace dev --members 1`, store at 20-80 ms, GOMAXPROCS=8) and a
throwaway open-loop generator: 570 clientv3 connections, uniform gets of 10,000 keys with 1,000-byte
values. The machine had 32 cores and a load average of 35-110 from other work, so CPU times are
inflated and vary by about 20%. Counts of system calls and shares of a profile are stable.

## Routing

| Option | Outcome |
|---|---|
| `grpc.Server.ServeHTTP` behind net/http | Not tried: it gives up gRPC's own transport. |
| Read the first bytes and wrap the connection | Not tried: grpc-go sets `TCP_USER_TIMEOUT` only on a `*net.TCPConn`. |
| `MSG_PEEK` for plaintext, ALPN order for TLS | Chosen. The server prefers `http/1.1`; gRPC clients offer only `h2`. |

The gateway calls the method handlers directly. grpc-gateway's in-process mode has no streams, and
its proxy mode hides the client's certificate behind its own.

## CPU per read

At 8,000 reads/s, three alternating runs each:

| Server | Read | µs of CPU per read | `read` calls | `write` calls |
|---|---|---|---|---|
| etcd 3.7.4 | default | 419, 402, 321 | 4.9 | 3.0 |
| Static windows, 4,096 workers (chosen) | default | 286, 341, 330 | 4.1 | 2.1 |
| The same, with bandwidth estimation | default | 427, 401, 296 | 6.1 | 3.1 |
| The same, without workers | default | 349, 344, 280 | 4.2 | 2.1 |

The default reads include the barrier's GETs, which took about one core already at 500 reads/s
on a cluster without writes. Stale reads leave them out (Tailrace's runs first, then etcd's):

| Server | Client | µs of CPU per read | `read` calls | `write` calls |
|---|---|---|---|---|
| etcd 3.7.4 | unmodified | 399, 368, 375 | 4.6 | 2.9 |
| Tailrace | unmodified | 263, 314, 295 | 4.3 | 2.2 |
| Tailrace | static windows | 206, 236, 224 | 2.3 | 1.1 |

**The target is missed:** about 0.8 of etcd with an unmodified client, and 0.6 with static windows,
which `client.DialOptions` now sets. At 12,000 reads/s the handler, with decoding, the barrier wait,
the state read and metrics, is 9% of the profile. gRPC's writer goroutine is 24%, its reader 22%,
the scheduler 12%, and stack copying and GC 14%.

The second write of each read answers the client's own bandwidth ping. Two options remain untried:
hold that acknowledgement back until the next response, and an HTTP/2 server of our own that writes
from the handler, without a writer goroutine for each connection.

**Workers.** The guess was that they remove stack growth. With a small heap they do not: stack
copying took 7.4% with them and 6.0% without, probably because frequent collections shrink idle
stacks. With `GOGC=1000`, which stands in for a heap with real caches, it took 2.4% and 3.2% with
them, and 6.9% and 6.4% without. They cost 50 MB, and stay for that case.

## Large responses

100 unlimited ranges of 50 MB at once, beside 500 small default reads/s (one run each):

| Design | Peak RSS | All ranges done | Small reads, p50 / p99 |
|---|---|---|---|
| No bound | 11.2 GB | 20.7 s | 174 / 1,338 ms |
| Response budget | 1.4 GB | 6.2 s | 38 / 63 ms |
| No large ranges | 0.3 GB | | 36 / 52 ms |

A semaphore around the handler is not enough, because gRPC queues the encoded response and returns.
The codec therefore counts a response until gRPC frees its buffer.

## Overload

A counter bounds the calls in flight, and refuses a request before it is decoded. It catches a slow
store. It sees CPU saturation late, because requests then wait in sockets and run queues, and a
refusal still pays for the transport, which is most of the cost. That case was not measured.
