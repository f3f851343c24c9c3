# The worst second while a zone dies

Times are in ms. The target is a write p99 of 150 in the worst second, when three of seven members are killed at 2x. It had been 186-215, without a profile.

## Where the time goes

Timestamps in members and generator, on an idle 32-core machine, with 21 cores for members and store and 9 for the generator. That run's worst second had 442.

| From the kill | What happens |
|---|---|
| 0-50 | Racers wait 11 ms for the dead members' proposals, and three race instead of five |
| 50-150 | The clients' sockets close. The kernel first frees the memory of a killed process. About 900 writes that were sent until then fail, and reads are repeated. |
| 100-600 | 1,714 clients connect. A *refused* dial takes 30-140, and a successful one 50-300, because the generator's goroutines wait for a processor: its own lag reaches 143. |
| Until 1,200 | They resume 107,000 watches |

From 50 on, the median position of each 50 ms commits 32-55 after its opening, and is applied 1-6 later. A surviving member uses 3.1 of its 6 processors in that second, a quarter of that for the watches.
So **the bottleneck is the generator**, which stands for 4,000 machines, and already uses 6 cores before the kill. Each call of a disconnected client needs a goroutine, and the dials queue behind 51,000 of those a second.
The clients of the other zones share that queue, so their figures are the generator's too.

## The log

A peer was passed over as a racer after 250 ms of silence. Every running peer answers an opening at once, so one that has sent nothing for 20 ms and four usual delays since then is now passed over until its next message.
That needs no closed socket, so it also covers a lost zone that sends no reset, and a paused process. It changes no role and no membership.

| Simulated, the first second, mean of 20 seeds | Write p50 / p99 | Read p50 / p99 |
|---|---|---|
| A zone dies, before | 48.3 / 88.5 | 39.5 / 77.0 |
| After | 45.1 / 82.3 | 37.5 / 72.9 |
| The prober dies alone, before | 45.8 / 82.6 | 37.5 / 71.7 |
| After | 43.3 / 77.8 | 35.8 / 67.9 |

## The generator

These correct the instrument, and gain nothing for a user. A stock client is connected to every endpoint, and sends its next call on another one at once.

| It did | It does |
|---|---|
| Sleep 20-40 ms after each refused endpoint, in a fixed order that moved three sevenths of the clients to one member | Try the endpoints in random order, skip one that has refused any client, and back off after a whole round |
| Poll for the next connection every 20 ms, with a timer for each call | Wake a client's calls when it has connected |
| One system call for each of the 107,000 watches | One for 64 |

With the first two rows in their first form, on 9 cores, one run each of the same members gave 315 before and 238 after.

## Result

The idle machine, with 21 cores for members and store and 11 for the generator, as for the earlier figure. `tailrace dev` is stopped with SIGSTOP, so that it restarts nobody, and members 0, 3 and 6 get SIGKILL after 12 s of `tailrace bench --scale 2`.

| Worst second's p99, two runs | Write | Default read |
|---|---|---|
| All clients | **154, 143** | 236, 219 |
| Those of the other zones | 125, 102 | 93, 77 |

One run meets the target and one misses it. **Most of the gain is the generator's**; the log's is 6 ms in the simulation. 754 and 734 writes failed with their connections, and the p99 omits them.
In one run on the shared machine, a second generator with a twentieth of the clients saw 105, while the first saw 125.
A zone that sends no resets was not measured on processes. Its clients would wait for their own timeouts.

## What the slowest writes wait for

Each put was timed from its intended start to its worker, to a usable connection, and to its response, in three runs on the idle machine. Their worst seconds had 158, 178 and 124, and two profiled runs had 143 and 118.

| The slowest 1% of the first second | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Of clients whose member died | 100% | 92% | 100% |
| Waiting for a worker | 3 | 2 | 2 |
| **Waiting for the next connection** | 108 | 127 | 84 |
| The call | 80 | 67 | 62 |

The clients learn of the kill after about 50, and the last is connected after 150-220. In the first 500, a survivor's mean stages of a write stay within 5 of those before: queue 11, gather 2-3, store 33-36, apply 5-7.
**So dead racers, the gathering and the prober are not what these writes wait for.** The resumed watches take a sixth of a survivor's 3.2 cores, and end after about 1,100.

One cause of the wait is Linux's table of open files. It doubles on demand, and a process with threads then waits for an RCU grace period: a loop of `dup` stalled for 29-36 at each power of two from 256 on.
A survivor grows from 570 to 1,000 connections beside its other files, and the generator is just below 4,096. Both now allocate the table at their start.

A member with 570 connections now completes 500 more in 24-26 instead of 51-54 (three alternating runs). **The gain in the worst second is not shown.** Four alternating pairs with the new generator gave 170, 184, 170 and 127 with the old members, and 197, 182, 145 and 162 with the new ones. The host withheld 35-600 CPU seconds in all runs but the one with 127, against 0.5-6 above.

## A silent zone

In one run the three members got SIGSTOP. The other clients' puts had a p99 of 93 in the first 500, against 85 before, and of 73 in the next.
The silent members' clients waited 2 s for the generator's probe. Their calls filled its limit of 50,000 in flight, so it also dropped the other clients' calls for about a second. Only a client's own timeout or hedge shortens that.
