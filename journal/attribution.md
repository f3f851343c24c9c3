# Attribution

`tailrace top` must name an offender within 5 s, among 100,000 clients, at no cost to the hot path.

| Option | Why not, or why |
|---|---|
| Counters for each client and prefix | Unbounded, and a map lookup and a token check for each call |
| Space-Saving sketches | Bounded, but a lock and three updates for each call, and the depth of a prefix is fixed in advance |
| Measure only while `top` runs | Free, but no metrics, and the first report waits |
| **Priority sampling** | Chosen. A call costs one random number and one atomic load; only a sampled one resolves its user and copies its key. |

`BenchmarkRecord` takes 22 ns and no allocation for a call, samples included (a loaded AMD EPYC), which is 0.05% of a core at the 24,000 calls and events
a second of one member at 1x. Memory is at most 6 classes x 3 windows x 1,024 samples. Each class has its own sample, because writes would vanish among reads.
The weight includes the size, so rare large calls are exact. Keys are grouped when a report is built, which makes `--depth` free.

The command asks each member itself. Asking through peers would need request and response messages on links that may be cut, and a member that lags would hide.

Labels with the heaviest names were rejected: `/metrics` needs no user, and the series would change without bound over time.
