# The calm case after the work on overload

Did the changes to admission, packet joining and log distribution slow a cluster that is not overloaded? **Latency, cores and the request bill are unchanged within the spread of the runs.**
The worst second of a zone's loss is somewhat better, but more writes fail with their connections, and one run had a slowest call of over a second.

## Method

Old is 0.4 (29f3e882). New is 34ce7f8d in the first three pairs of the reference load, and c2ea10bd elsewhere. The builds ran alternately, old first, on an otherwise idle 32-core AMD EPYC virtual machine, with the new build's generator and a fresh seed each time:

```sh
ROUND_COUNT=1 GENERATOR=./new scripts/benchmark reference|zone-loss|fast-store|sequential ./old
ROUND_COUNT=1 GENERATOR=./new SCALES=4 DURATION=12s scripts/benchmark capacity ./old
```

Every answer was checked, and none was wrong. Times are p50 / p99 in ms, and every run is listed.
"Wait" is the seconds that the virtual processors waited for the host during an invocation of one to three variants, which used 1,000-2,100 s of CPU. Runs marked * waited over 20 s, and are inconclusive.

## The reference load

| Build | Wait | Write | Default read | Members' cores | Requests, dollars a month |
|---|---|---|---|---|---|
| Old* | 62 | 52.7 / 87.0 | 37.4 / 62.0 | 13.0 | 4,434 |
| New | 7 | 49.7 / 79.9 | 35.3 / 53.8 | 11.7 | 4,488 |
| Old | 4 | 49.7 / 80.9 | 35.3 / 54.8 | 11.8 | 4,443 |
| New | 5 | 49.2 / 79.9 | 35.3 / 54.8 | 11.9 | 4,427 |
| Old | 1 | 48.6 / 78.8 | 34.8 / 53.8 | 11.8 | 4,468 |
| New | 1 | 48.6 / 78.8 | 34.8 / 53.8 | 11.4 | 4,415 |
| Old | 9 | 50.7 / 82.9 | 35.8 / 56.8 | 12.2 | 4,411 |
| New | 8 | 49.2 / 78.8 | 34.8 / 53.2 | 11.3 | 4,410 |

In the first three pairs, one member's `tailrace_join_delay_seconds` was read every 2 s, and was 0 in all 83 samples. One member's admission refused nothing. It delayed these calls, preload and setup included:

| Resource | Old | New |
|---|---|---|
| `heavy_writes` | 1-14 | 9-15 |
| `log_space` | 3-8 | 2-7 |
| `watch_creations` | 7,700-22,800 | 11,700-15,900 |

## Three of seven members killed at 2x

The target is a write p99 of 125 in the worst second. That p99 omits the writes that fail with their connections.

| Build | Wait | Worst second's p99: write; read | The same in the other zones | Slowest write; read | Failed writes |
|---|---|---|---|---|---|
| Old* | 34 | 143; 246 | 139; 124 | 223; 315 | 671 |
| New* | 25 | 135; 221 | 102; 76 | 215; 287 | 688 |
| Old | 4 | 131; 199 | 128; 123 | 199; 260 | 739 |
| New | 1 | 111; 195 | 104; 82 | 170; 248 | 778 |
| Old | 1 | 145; 225 | 125; 97 | 205; 299 | 580 |
| New | 2 | 122; 205 | 116; 94 | 195; 287 | 871 |
| Old | 3 | 124; 186 | 107; 113 | 191; 250 | 657 |
| New | 7 | 119; 217 | 101; 78 | **811; 1,163** | 785 |

The new build meets the target in its three conclusive runs, and the old one in one of three. The margin is smaller than the spread, and [earlier runs](zone-loss.md) ranged from 118 to 178.

Two results were not traced:

- More writes failed in each of the four pairs, 18% on average.
- The last run's slowest calls belong to clients of the killed members. Its read p99.9 was a usual 207. A dial that repeats its SYN after 1 s would fit, but that is a guess.

## Five members at 4x

| Build | Wait | Write | Default read | Members' cores |
|---|---|---|---|---|
| Old* | 34 | 63.5 / 100.4 | 54.3 / 88.1 | 15.6 |
| New* | 25 | 67.6 / 101.4 | 56.8 / 92.2 | 16.2 |
| Old | 4 | 60.9 / 94.2 | 51.7 / 82.9 | 15.0 |
| New | 1 | 59.4 / 96.3 | 51.7 / 84.0 | 15.1 |
| Old | 1 | 62.0 / 98.3 | 52.7 / 86.0 | 15.3 |
| New | 2 | 62.0 / 96.3 | 52.7 / 85.0 | 15.5 |
| Old | 3 | 63.0 / 97.3 | 53.8 / 85.0 | 15.7 |
| New | 7 | 63.5 / 100.4 | 54.3 / 89.1 | 16.1 |

All were sustained, and the join delay was 0 in all 51 samples of the first three pairs. The new build used 0.1-0.6 more cores in each pair, so a cost of 1-3% is possible.

## Five members on a store at 5 ms

| Build | Wait | One client: write | One client: read | 1x: write | 1x: default read | 1x: cores | 1x: dollars a month |
|---|---|---|---|---|---|---|---|
| Old* | 66 | 6.9 / 8.1 | 6.3 / 7.4 | 10.5 / 22.3 | 9.2 / 21.0 | 14.3 | 16,249 |
| New* | 29 | 7.0 / 7.9 | 6.5 / 7.1 | 9.7 / 18.9 | 8.4 / 17.4 | 14.4 | 16,408 |
| Old | 9 | 6.9 / 8.0 | 6.4 / 7.4 | 9.2 / 14.3 | 8.0 / 13.2 | 13.9 | 16,562 |
| New | 8 | 7.1 / 8.2 | 6.5 / 7.6 | 9.3 / 14.7 | 8.1 / 13.8 | 14.3 | 16,445 |
| Old | 3 | 7.0 / 8.6 | 6.5 / 7.7 | | | | |
| New | 7 | 6.8 / 7.9 | 6.3 / 7.2 | | | | |

1x has only one conclusive pair here, which cannot show a difference of a few percent.
