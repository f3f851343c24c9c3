# Members in a second region

## Problem

The core was chosen by zone and ID, and lateness was relative to its median. Seven members 80 ms from the store took the whole core from seven beside it, whose writes then took 229-246 / 303-345 ms
(p50 / p99). Three distant members of six stayed in the core, and raised the others' p99 from 96 to 160-169 ms.

## Options

| Option | Verdict |
|---|---|
| A flag for the region | Not built. It can be wrong, and the members can measure it |
| Compare mean latencies to the store | Not built. A congested or busy member would look distant, and the core would shrink when it is needed most |
| Compare the lowest latencies alone | Not built. A member that starts while the store is slow would look distant in one region too |
| A window for the lowest latency | Not built. A follower sends few requests, so in a slow period its old value would beat the core's |
| **The lowest latency of the process's life, compared only across a link whose lowest round trip is 20 ms or more** | Chosen. The difference must exceed half of that round trip |

A member that hears a nearer one that can claim leaves the core, however small that is. A follower that is nearer than its parent joins. Distant members have no vote on lateness.
They join once the core cannot claim or does not answer, by the existing rules. The first member of a distant region is the parent of its other zones, and regions may share zone names.

## Measured

`go test ./internal/log -run '^$' -bench Regions -benchtime 1x`, in simulated time, with one seed. *Copies* are the bytes that enter the distant regions for each byte written.

| Home + distant, round trip | Home write | Home alone | Distant write | Copies |
|---|---|---|---|---|
| 7 + 3, 80 ms | 43.1 / 72.3 | 43.5 / 69.8 | 130 / 159 | 1.11 |
| 7 + 7, 80 ms, the lower IDs distant | 43.2 / 71.8 | 43.5 / 69.8 | 132 / 162 | 1.18 |
| 7 + 9, 80 ms, one zone name | 43.5 / 72.3 | 43.5 / 69.8 | 131 / 160 | 1.14 |
| 3 + 3, 35 ms | 45.3 / 75.2 | 46.4 / 79.3 | 85 / 117 | 1.12 |
| 3 + 3, 80 ms | 45.4 / 75.9 | 46.4 / 79.3 | 137 / 169 | 1.09 |
| 3 + 3, 250 ms | 44.7 / 76.8 | 46.4 / 79.3 | 302 / 335 | 1.17 |
| 3 + 3 + 3, 80 ms | 44.7 / 74.2 | 46.4 / 79.3 | 137 / 166 | 2.18 |

Real members in network namespaces, 80 ms apart, at 1.2 MB/s of log, one run each: 54 / 86 at home with 7 + 7, and 50 / 82 with 3 + 3. No distant member was in the core once the load ran.

## Limits

Regions that are equally far from the store, or under 20 ms apart, count as one. Members of release 0.3 never count as distant. A single member at home is the whole core, and so has no second racer.
