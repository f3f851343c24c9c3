# Reading client sockets

## Problem

Release 0.1.1 used 0.56-0.58 of etcd's CPU on reads and on the mix, against a target of 0.5. At 120,000 reads a second it spent
100 µs on each, but only 22-36 µs on each further one. Nearly every request woke a thread from Go's poller, cost two
`read` calls, and then waited 50 ms for the store anyway.

## Options

| Option | Verdict |
|---|---|
| Keep the sockets in Go's poller, and delay their goroutines | Each packet still wakes the thread that waits there. Not built. |
| A second epoll instance, watched by Go's poller | Its events propagate, with the same result. Not built. |
| A second instance and a blocking `epoll_wait` | Holds a processor until the runtime's monitor takes it, which stalls a member with one. Not built. |
| gnet, cloudwego/netpoll and similar libraries | They own the listener and the goroutine that handles input, and the client port is shared with `net/http`. Judged from memory; not built. |
| **A second instance as a one-shot entry of a third, which Go's poller watches** | Chosen. While the entry is disarmed, a packet wakes nobody. |

- **When to batch.** A message rate would also delay closed-loop stale reads, which are answered in 0.3 ms. The count of
  unfinished calls is high only if calls wait for long, so batches start at 128 of those.
- **A slow handler.** One goroutine reads the batch. What it has not reached at the next batch goes to the connections' own goroutines.
  With 20 GB, the prefetch of values on that path waited for the disk, and 39% of the input's CPU time moved to those goroutines. Prefetches now have their own queue.
- **TLS** uses the same path, because `crypto/tls` continues a record after a temporary error, and the connection below it keeps
  what the kernel does not take. Before, each TLS write started a goroutine.

## Measured

Seven 8-core VMs, 1 GB, runs of 10-12 s with the variants switched in a running process, one run each unless two are given.

| Variant | Cores of all members | Read p50 / p99 |
|---|---|---|
| 120,000 reads/s: 0.1.1, and batches 1 ms apart | 12.2, 9.4 | 52 / 81, 60 / 172 (one VM lost 2.7 cores to its host) |
| 3x: no batches | 21.8 | 113 / 180 |
| 3x: 1 ms | 21.1 | 112 / 223 (two slow seconds) |
| 3x: **2 ms** | 19.0 | 111 / 168 |
| 3x with 20 GB: 2 ms, and 4 ms | 20.3-22.6, 21.8 | 94-98 / 166-170, 100 / 180 |

The cost is one more goroutine switch when there are no batches. Closed-loop stale reads a second on one member with three cores, alternately:

| Clients | 0.1.1 | With the poller |
|---|---|---|
| 1 | 3,984, 3,501, 3,867 | 2,885, 3,157, 4,101 |
| 16 | 52,271, 50,202, 53,264 | 52,101, 48,509, 46,029 |
| 256 | 51,121, 53,737, 53,381 | 51,517, 54,118, 45,299 |

## Acknowledgements

A response follows its request by 100 ms, so a connection often gets two requests with nothing sent between them. Linux then sends an
acknowledgement as soon as a read empties the socket. Leaving the last bytes there, with `MSG_PEEK`, prevents that. It had shown no gain
before ([capacity.md](capacity.md)), when larger effects hid it and it would have hidden a FIN. `EPOLLRDHUP` now reports the FIN.

| 3x, two alternating runs | Packets sent a second | Read p50 | Read p99 | Kept |
|---|---|---|---|---|
| Neither | 32,000 | 97, 97 | 164, 172 | |
| **Input held** | 25,000 | 88, 92 | 141, 158 | yes |
| Watch events wait 12 ms for a response to join | 33,000 | 89, 94 | 152, 170 | no |
| Both, with writes 45 µs apart | 24,500 | 91, 91 | 193, 158 | no |

The first version held any last read of up to 4 KiB, and the echo test hung in about one run in ten. `ss` showed 1,024 held bytes
that kept 133 KB of merged segments in the kernel, which closed the receive window. Now the socket is emptied after at most
8 KiB, and when its connection has been idle for a sweep. The test then passed 240 runs.

Without a gain at 3x, one run each: CUBIC instead of BBR (114 / 182), and writes 50 µs apart (117 / 180). Without any spacing it was 123 / 283, with refusals.

`MSG_PEEK` was later deleted, and batches now also need busy processors: see [hot-path.md](hot-path.md) and [response-order.md](response-order.md).
