# What the fixes of release 0.3 cost

Each pair of rows alternated three times on an otherwise idle 32-core AMD EPYC virtual machine, with a store of 20-80 ms. Times are p50 / p99 in ms.
The fixes were timed together, not one by one. [Their files](bugs/) name the work that each adds.

## Seven members

```sh
tailrace dev --store-no-fsync --store-latency-placement before -- --memory-mib 2048 &
tailrace bench --endpoints ALL_SEVEN --data-size 50MB --scale 0.2 --clients 700 --watches 25000 --duration 20s
```

| | Write | Default read | Cores of all members |
|---|---|---|---|
| 0.2 (`04ffa0f`) | 46.1-51.2 / 78-89 | 35.3-39.4 / 54-70 | 5.7-6.4 |
| `85a1dda` | 60.4-62.0 / 95-96 | 43.0-44.0 / 80-81 | 5.4-5.8 |
| `6d0d7c5` | 59.9-60.9 / 95-96 | 42.5-43.5 / 80 | 5.5-6.0 |
| `61ea037` | 60.4-60.9 / 94-95 | 43.0 / 78-80 | 5.4-5.8 |
| `278b8bf` | 60.4-60.9 / 93-95 | 43.0-43.5 / 79-81 | Not recorded |
| `c2c235d` | 59.4-60.4 / 92-95 | 42.5-43.0 / 77-83 | Not recorded |

The host delayed the slowest run of 0.2; its other two had 46-47 / 78 and 35 / 54-55. A write thus takes about 15 ms longer.
That matches the simulated cost of [1.5](bugs/1.5-writes-into-deleted-prefix.md) alone, whose claim waits for the slower of two requests.
The fixes between the last four rows add no cost that this load shows. It has no faults, replays or large responses.

With `--store-latency fixed:10ms` and one put every 1.5 s, the median of 11 puts was 14.3-14.7 ms on 0.2 and 25.1-26.6 ms on `278b8bf`.
That matches the read before the claim of [1.9](bugs/1.9-two-winners.md).

Through one proxy, at `--scale 0.05 --clients 100 --watches 2000`, `c2c235d` had writes of 60.9-62.0 / 96-99 and reads of 42.0-43.0 / 78-82. `a0b8435`, before [7.38](bugs/7.38-hedged-large-read-times-out.md), had 61.4-63.0 / 94-97 and 42.0-43.0 / 78-81.
The proxy took 36.6-38.0 s of CPU time, against 35.1-37.4 s.

## One member's share of the reference load

```sh
sudo go run ./internal/dev/testbed --duration 20s --data-size 200MB
```

| | Write | Default read | Cores | Resident memory, GB | GET/s |
|---|---|---|---|---|---|
| 0.2 (`04ffa0f`) | 46.6-47.1 / 77-81 | 34.8-35.3 / 54-56 | 1.16-1.34 | 3.0-3.4 | 841 |
| `f4809d3` | 47.6-48.6 / 80-81 | 35.3-35.8 / 55-59 | 1.24-1.45 | 4.0-4.3 | 867-868 |
| `80fbe41` | 47.1-48.1 / 79-81 | 35.3-35.8 / 56-57 | 1.23-1.51 | 3.8-4.1 | 867-868 |

Beside the last row, 0.2 had 46.1-47.6 / 76-80, 34.8-35.3 / 54-55, 1.18-1.33 cores and 3.0-3.6 GB.

**The test bed understates the latency of 0.3**: its six log-only members claim without the check of 1.5. It does show the cost of the other fixes on the
measured member. The cause of the higher resident memory was not examined; with `--memory-mib 2048` above, both versions had 0.9 GB.

## Not timed this way

Below feature version 4, a write with a token waits for a barrier ([5.1](bugs/5.1-old-token-writes.md)). In one run with 60 writers on a loaded machine, that halved their rate, from 897 to 470 a second.
