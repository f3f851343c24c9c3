# Wake-ups, cache misses and page faults of a request

This continues [request-cost.md](request-cost.md). The target is 9.5 cores for five members at 2x, or 0.69 of release 0.3 in the same run.

## Profile before

`perf record -e cpu-clock -g` of one of five members at 2x, on an idle 32-core AMD EPYC virtual machine. It sees the kernel, which Go's profiler does not.

- **The first use of a page explains most of the spread between runs.** In two consecutive windows of one cluster, `clear_page_erms` took 0.12 and 0.54 core of a member, and the five used 13.7 and 14.7 cores with the profiler attached.
  A heap with `GOGC=800` grows for about a minute, and the likely cause of the high cost is that the host has to back each new page. Windows spread over 100 s took 11.3-11.8 cores.
- A member switched threads 8,500 times a second. The scheduler and its futex calls were a tenth of its time.
- With the profile-guided build, `sha256.Sum256` allocated for each lookup of a head. The fingerprint has since become SipHash.

## Variants that lost

A throwaway build changed its variant every 2 s on all members, in a random order, for four cycles. Latencies are means inside a member, in ms.

| Variant at 2x | Cores, each window | Thread switches a second | TCP segments a second, all processes | Write; read |
|---|---|---|---|---|
| None | 11.3-11.8 | 8,500 | 459,000 | 53; 38 |
| `GOMAXPROCS=4`, which also spaces some reads | 9.9-12.4 | 6,900 | 423,000 | 53; 43 |
| `GOMAXPROCS=3` | 9.6-10.3 | 4,300 | 397,000 | 56; 50 |
| `GOMAXPROCS=2` | 7.9-8.7 | 1,500 | 371,000 | 86; 78 |
| Responses to reads are spaced | 10.8-11.3 | 8,600 | 409,000 | 52; 46 |
| Events wait 10 ms for a response to join | 10.7-12.4 | 8,400 | 456,000 | 52; 38 |
| The same with 20 ms | 11.4-12.4 | 8,600 | 428,000 | 54; 39 |
| CUBIC instead of BBR | 12.1-13.1 | 8,600 | 461,000 | 52; 38 |
| Input batches 2 ms apart | 11.0-12.8 | 8,300 | 459,000 | 52; 38 |
| The poller reads the sockets itself | 11.2-11.8 | 8,500 | 455,000 | 52; 38 |
| One worker and one flusher | 11.1-14.2 | 9,100 | 450,000 | 52; 39 |
| That, events after 20 ms, the poller's reads, CUBIC and `GOMAXPROCS=3` | 8.7-9.8 | 4,500 | 358,000 | 54; 54 |

The first guess was a governor that lets `GOMAXPROCS` follow the load. It would reach the target, but only by adding 12-16 ms to each read while half of the cores are idle. So it was not built.

