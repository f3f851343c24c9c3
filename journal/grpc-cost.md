# The cost of gRPC

## Problem

The target is half of etcd's CPU per request. With grpc-go's server a member used about 0.7 of it
([client-listener.md](client-listener.md)). On 8-core VMs at the reference load, grpc-go's reader,
stream set-up and writer goroutine were about 45% of the profile, wake-ups 15% and allocation 12%.
Every waiting call held a goroutine, so each garbage collection scanned tens of thousands of stacks.

## Method

One member (`tailrace dev --members 1`, GOMAXPROCS=8, store at 20-80 ms) with 570 connections and
20,000 keys, against one etcd 3.7.4 member (GOGC=400, `--unsafe-no-fsync`). CPU time and system
calls come from `/proc` over 5 s, and include the log, the S3 client and apply.

The machine had 32 cores and a load average of 30-120 from other work. A starved process handles
larger batches, so its CPU per request *falls*. The variants in one comparison therefore ran at the
same time, and figures from different comparisons do not compare.

| Load | Generator |
|---|---|
| Mix | `tailrace bench`: 8,600 reads/s, 1,300 writes/s, 36,000 watches, 14,000 events/s |
| clientv3 | a throwaway loop of default reads at 8,600/s on unmodified clients, which send bandwidth pings |
| Events | `tailrace bench`: 500 writes/s, 60,000 events/s |

## Decision

`internal/api/transport` replaces `grpc.Server`. It uses x/net's framer and HPACK decoder, and serves
the generated service descriptions. The grpc-go version is the parent of commit 49697ec.

| µs of CPU, three runs | grpc-go | grpcserver | etcd | Ratio to etcd |
|---|---|---|---|---|
| Mix, per request | 214, 197, 222 | 153, 146, 161 | 302, 315, 322 | 0.51, 0.46, 0.50 |
| clientv3, per read | 201, 211, 206 | 110, 118, 121 | 287, 357, 340 | 0.38, 0.33, 0.36 |
| Events, per event | 27.0, 27.4, 25.5 | 19.8, 21.7, 19.5 | 46.0, 51.3, 48.1 | 0.43, 0.42, 0.41 |
| Three times the mix, per request | 104, 118, 117 | 49, 78, 61 | 265, 202, 418 | |

At three times the mix, grpcserver kept up with the rate in all three runs, grpc-go in one, and etcd in none.
Peak memory on the mix fell from 590-680 MB to 430-450 MB.

With GOMAXPROCS=1 and a generator of raw frames (cached 1 KB values, one run), default reads held
a p99 under 150 ms up to 60,000/s, and in two later runs on a busier machine not at 40,000/s (175 ms).
grpc-go and etcd both held 10,000/s and failed at 20,000/s.

## Each step alone

| Step | Without | With | Kept |
|---|---|---|---|
| The transport, and no goroutine for a waiting call (mix; not measured apart) | 262 µs | 196 µs | yes |
| All writes through one queue, instead of from each worker (mix) | 1.35 writes per request | 0.95 | yes |
| That queue waits 1-4 ms for the rest of a commit's output (mix) | 0.95 writes per request | 0.89 | yes |
| The answer to a bandwidth ping goes with the next response (clientv3) | 1.39 writes, 2.78 reads, 65 µs | 0.72, 2.07, 61 µs | yes |
| Prefetch during the barrier (15,000 uniform reads/s, 64 MiB cache; read p50 / p99) | 79 / 124, 72 / 131 ms | 76 / 108, 68 / 90 ms | yes |
| No second `read` after a short one (default reads) | 2.1 reads; 159, 147 µs | 1.1 reads; 157, 144 µs | no |

The first four rows are one run each, and rows two to four ran on a starved machine. On a quieter
one the mix takes 1.6-1.7 writes per request against grpc-go's 1.7-2.0: at this load, a commit
seldom has two messages for one connection.

- **Waiting calls.** Calls that share a barrier or a log batch share one goroutine, which resumes
  them on at most half of the processors, and on more if that takes over 2 ms. Go polls the network
  promptly only on an idle processor, so a full set of workers delays the log. Range, Put,
  DeleteRange and Txn work this way; anything unusual continues in the blocking code.
- **Sorting by connection** and writing from the worker was the first version. It cannot join a
  response with a watch event, and the queue made it unnecessary.
- **The second `read`** returns EAGAIN and is cheap. Without it, a FIN that arrives with data goes
  unnoticed, which needs its own check. A gain of 1-2% does not pay for that.
- **Prefetch** costs 7-10% more CPU on a load that always misses the cache. At first it had no bound,
  and on a starved machine it raised write p50 from 190 to 475 ms and from 89 to 348 ms. Now half of
  the processors at most prefetch; the bounded version was not measured on a starved machine.
- **Watch responses** are appended to a pooled buffer. The allocating encoder was 8% of the profile
  at 500,000 events/s, which took 1.9 cores. The gain was not measured alone.
- **Hand-written codecs** were not built: decoding all requests is under 3% of the mix.
- **TLS** writes on a short-lived goroutine, because `crypto/tls` has no write that cannot block.
  Its cost was not measured.

## What is left

On the mix, socket writes are 14% of the profile, the scheduler 16%, the S3 client 11%, and handling
all input 14%. With reads alone the scheduler is 24%, because nearly every request wakes an idle
thread. A poller of our own that reads all sockets once a millisecond would remove most of that.
It was built later, for TLS too: see [socket-polling.md](socket-polling.md).

## Overload

Rate limits have since replaced the adaptive count: see [overload.md](overload.md).

A count of calls in flight misses CPU saturation, because requests then wait in sockets. A pipe that
is written every 20 ms and read through the same poller measures that wait. While it stays long,
the limit on calls in flight falls.

One core, offered 10,000 reads/s, a ramp to 160,000, and then 10,000 again (one run each):

| Server | p99 of a refusal | Slowest renewal | Peak memory | After the load drops |
|---|---|---|---|---|
| grpcserver | 83-172 ms | 0.37 s | 181 MB | no refusal after the first second |
| grpc-go, fixed limit | 2.7-11 s | 4.7 s | 1,660 MB | not recovered after 4 s |
| etcd | no refusals | 4.7 s | | not recovered after 4 s |

- A threshold of 20 ms refused up to 70% at 60,000/s, a rate that the member serves in full with
  the threshold at 50 ms: a longer queue makes larger batches.
- **Successful reads fall under overload**, to 7,000-17,000/s at twice a capacity of 60,000. A
  refusal still needs the socket calls and header decoding, which are most of a cached read.
- Adapting to the peak count instead of the present one, with faster growth, raised the mean from
  18,300 to 19,100 successful reads/s over ten seconds of overload, which is within the noise.

100 unlimited ranges of 20 MB at once finished in 3 s with a peak of 1.4 GB, while 500 small
reads/s beside them had a p99 of 92 ms.

## Conformance

The package's tests use grpc-go clients, raw frames and two fuzzers. grpc-js, gRPC's C core, grpc-java's
Netty transport and kube-apiserver run in `tests/clients`. grpc-java found no fault. Debian has no jetcd.

h2spec 2.2.1 passes 130 of 145 cases and skips 4. It sends plain HTTP requests, which the server
refuses at once, so nine cases find their stream closed earlier than they expect; the package tests
the stream states and limits among them with gRPC requests, but `content-length` is not checked.
DATA on a closed stream is ignored, and an invalid preface reaches the HTTP/1.1 server.
