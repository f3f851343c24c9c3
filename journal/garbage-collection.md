# Garbage collection and write pacing

## Problem

On 8-core virtual machines a collection took 50-300 ms, with more than half of its work done as assists by
the goroutines that serve requests. With Go's defaults one ran every 3-4 s, and the write p99 at the
reference load was 150-240 ms. A random memory access costs about 350 ns on these machines, so marking
costs about a microsecond per object. All figures are single runs on seven members with 1 GB.

| Attempt | Result |
|---|---|
| `GOGC=500` | Five-second p99 of 116-131 ms at 1x, and 205 ms in the window with a collection |
| Building with cgo, which moves Pebble's block cache off the heap | Removes 28% of allocated bytes. Linux releases use it |
| **`GOGC=800` under a memory limit** | One collection in about 20 s at 3x. Kept |
| Starting each collection early with `runtime.GC`, to give the pacer more room | Assists stayed at 150-300 ms of CPU a cycle. The likely reason is that each of thousands of goroutines starts without credit. Removed |
| Transparent huge pages | A pointer chase fell from 337 to 238 ns. No effect on p99 was separable from noise, and it is the host's setting. Not used |

## Pacing socket writes

At 3x the links saturated at about 45,000 packets/s each way. A token bucket on socket writes, with a
delay of at most 20-45 ms, cut outgoing packets at 2x from 30,000 to 22,000-25,000 a second. Once the log kept
its 22 ms interval under load, commits coalesced writes just as well: at 3x the read p99 on the six healthy members was
209-242 and 156-201 ms (one more had a 1.2 s stall) without the bucket, and 180-209 ms with it. It was not kept.
