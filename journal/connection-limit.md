# Connections at and beyond the limit

## Problem

A stock client connects to every endpoint, so one member's limit is the whole fleet's. At 8 GiB it was 14,144. Beyond it, each new connection evicted an idle one, whose
client came back at once: 19% more clients caused 4,199 evictions a second, a write p99 of 440 ms instead of 88, and 2.5% failed writes. Each eviction scanned all connections.

## The cost of an idle connection

`go test ./tests/resources -run none -bench IdleConnections -benchtime 1x` opens 12,000 connections. Each makes 80 calls with different timeouts and sends one request of 32 KiB.
One run each, on a loaded 32-core machine, with `GOGC=10`:

| | Resident bytes, plaintext | With TLS | Goroutines |
|---|---|---|---|
| Before | 36,883 | 84,637 | 12,129 |
| After | 10,255 | 14,642 | 117 |

The changes were not measured apart:

| What a connection held | Now |
|---|---|
| A goroutine | The poller passes a readable socket to a pool of up to 512 idle goroutines |
| A framer, with a buffer as large as its largest frame | Framers are pooled between reads |
| `hpack.Decoder`, whose table has an encoder's two maps. grpc-go indexes `grpc-timeout`, so 80 calls fill it | A ring of entries, fuzzed against that decoder. A smaller table would evict the token every few calls |
| The record buffer of `crypto/tls`, up to 40 KiB after one large record | Released when empty. No method does that, so it takes `reflect` and `unsafe`. A test fails if the fields change |
| 48 KiB of the budget, for allowances | Only while it has a call, and while the memory for connections lasts. Other calls use the pools |
| A visit in each sweep | Only while a timeout may be running |

The budget counts 16 KiB, which gives 50,992 connections at 8 GiB. That count itself was not run, because the machine allowed a process 20,000 descriptors.
An incomplete frame or TLS record is now charged to the connection, because 50,000 of them would exceed the budget. HTTP/1.1 keeps the old limit.

One run lost 2 of 12,000 idle connections. The kernel's timeout for acknowledgements (20 s) ended before Go's second TCP keepalive probe (30 s), so one lost probe was fatal.
Probes now repeat each second. That cause is inferred from the kernel's counters; the next run lost none.

## Beyond the limit

A member cannot tell a client without any connection from one that has six others, until the handshake has ended: the first sends a call at once. But a completed handshake resets
gRPC's backoff, so a client that is closed afterwards returns at once. The test has three members of 512 MiB and 19% more stock clients than their limit, all from one address.

| Option | Result |
|---|---|
| Refuse | Not built. The first clients hold all members, and the later ones get none |
| Keep the hosts with the highest hash | Not built. It fails behind NAT |
| 128 trials at a time, and refuse the rest | Some new clients lost every round until their backoff exceeded a minute |
| The same, with trials that lengthen while nobody needs one | The last new clients starved in the same way |
| The same, at 512 trials a second | All clients got in, after 60 s. Bursts of retries displaced each other, 159 a second, and saturated the clients' process |
| A single GOAWAY for a dismissed connection | One write in 5,816 failed: gRPC repeats a refused call only once |
| **A queue for 128 trials a second, and a graceful drain** | No failed call, 5 evictions a second for the three members together, and a write p99 of 85-102 ms in eight of ten samples |

The two other samples had 492 and 780 ms. Pauses of the clients' process are the likely cause, which was not checked.

A queued client is still connecting, so it uses its other members. A trial keeps its slot if it sends a call within 50 ms of the handshake, or has one open after 2 s, and an idle connection then drains.
Hosts without a recent unused trial go first. The cost is up to 128 handshakes a second for as long as the excess lasts, which `tailrace_client_connection_trials_total` counts. They are not counted as evictions.
The queue holds a fifth of the slots, and at most 2,048. Beyond that, queued connections are displaced at random and back off.
