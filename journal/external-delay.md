# Delay that the log does not cause

## Problem

With 35 members at 27,000 writes a second, 25% of the writes failed and 5% of the reads ([growth-target.md](growth-target.md)). Seven members with the same share measured a queue delay of 38-120 ms,
of which the log caused little: it was a tenth of their bytes, and their hosts withheld processors. On one overloaded core the delay was 50-260 ms over the loopback interface.
[Flow control](flow-control.md) shrank the windows until the delay would reach 80 ms, which it never did. A follower also shrank its window for the link from its parent, which carries the whole log.

The limit is the offered load: the links carry the log in these cases, so no write needs to fail.

## Decision

A ping on the control connection meets the same processors and the same queue in the network as a mark, but not the backlog of the bulk connection. The difference is the **backlog delay**.
It sizes the windows, selects the single racer, and narrows the trees. Timeouts, and the rules against redundant transfers, still follow the whole queue delay.

- Pings accompany the marks only for 10 s after a delay of 20 ms, so calm links carry no further message.
- A follower counts the backlog of the core and of its own submissions. A delay on the links from its ancestors counts as external.
- At most 120 ms of any delay are external. The rest counts as backlog.
- A log that exceeds a link also fills the network's buffer, which delays the pings. So after 200 ms of backlog in most of the core, the whole delay counts for 6 s. That ends early if smaller windows do not bring it below 120 ms within 1.2 s.
- A member of 0.4 reports no backlog delay, so all of its delay counts.

## Options

`BenchmarkExternalDelay` adds a random time to every round trip for 12 s, with 4.5 MB/s of log. `BenchmarkDeepBuffers` offers five times the load for 6 s to links with 400 ms of buffer.
Both use simulated time, and this table allowed 320 ms as external. The figures are means of five seeds, or of one to three where marked.

| Rule | Seven members, 20-150 ms: write p50 / p99 | 150-250 ms: failed writes | 400-500 ms | Deep buffers, 7 / 21 members: recovery, s |
|---|---|---|---|---|
| The whole delay (0.4) | 251 / 672 | 92% | 93% | 2.0 / 4.0 |
| Only the backlog delay (1-3 seeds) | 152 / 294 | 0% | 7% | **5.7 / 7.7** |
| The whole delay after 300 ms of unbroken backlog (3 seeds) | | | | 5.0 / 5.7 |
| The same after 200 ms of backlog with breaks (3 seeds) | 159 / 447 | 8% | | 3.3 / 3.7 |
| That, and the racers follow the whole delay (3 seeds) | 192 / 486 | 9% | | 4.7 / 3.0 |
| That, and at most 160 ms are external (3 seeds) | 159 / 447 | 86% | | 2.3 / 3.3 |
| **Only while the queue drains** | 148 / 281 | 0% | 88% | 3.4 / 3.0 |
| The same, and not again for 6 s if it did not drain | 148 / 281 | 0% | 44% | 3.6 / 5.8 |

The first guess was that the backlog delay alone would do. Seven real members with 400 ms of buffer then needed 7 s after a burst instead of 1 s. With the chosen rule they needed 3 and 2 s.

Not built: a floor at the window's use before the delay. A load that starts together with the delay has no such use, and a floor that follows the present use grows into the buffer.

## 120 ms instead of 320

The small windows were also what shed load on overloaded processors, and admission does not replace them. Three members on one core, offered three times their capacity, one run each:

| External delay, at most | Writes / reads a second | Write p50 | Failed renewals |
|---|---|---|---|
| 320 ms | 3,176 / 33,600 | 4.3 s | 166 |
| **120 ms** | 2,430 / 57,000 | 1.5 s | 0 |

Renewals matter more, so the gain now ends at a delay of about 200 ms. Seven simulated members, means of two seeds:

| Added to each round trip | 0.4: write p50 / p99 | Now |
|---|---|---|
| 20-150 ms | 253 / 683 | 154 / 284 |
| 100 ms | 476 / 1,051 | 171 / 313 |
| 120-160 ms | 342 / 1,304 | 219 / 624 |
| 150-250 ms | 92% fail | **88% fail** |

The other figures here and in [roots.md](roots.md), and those of [10.45](bugs/10.45-hundred-members-after-a-stall.md), were measured with 320 ms.

## Cost and limits

- On deep buffers, recovery from a burst took 1-2 s longer, and 21 members committed 0.67 instead of 0.86 MB/s during it.
- A delay of over 200 ms still shrinks the windows to their minimum, whatever its cause. A higher bound needs an admission that sheds load on overloaded processors by itself.
- 35 separate machines [showed no gain](roots.md) with 320 ms.
