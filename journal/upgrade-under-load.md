# The upgrade under load

## Problem

An earlier rolling upgrade of seven members had no wrong answer, but 23 of 140 stock clients closed their keep-alive channel, and an overloaded run lost 664 leases.
Its harness and logs were not kept, so **neither is explained**. Flow control and the changes of [bursts of renewals](renewal-bursts.md) came after it.

## Method

`scripts/test-upgrade 83d10da` upgrades seven members under the reference load, rolls one back and forward, and raises the feature version. A random fault follows each step:
a kill, a stop, a pause of 1-5 s, a wiped zone, cut peer links, a member without peers and store, failing store requests, or a store outage of 1-5 s.

It fails for a wrong answer to the generator, a violation in the recorded history, an expiry of one of the generator's 4,000 leases, or a closed channel of one of 140 stock clients.
For a closed channel it prints the last response and the end of each stream since. No run has reached that output.

It has no fault that keeps a client from every member for two thirds of its TTL, because `clientv3` then closes its channel by design. Nor does it kill or wipe all members.

## Results

Each row is one run. None had a wrong answer, an expired lease or a closed channel.

| Machine | Load | Faults | Served |
|---|---|---|---|
| Idle 32-core AMD EPYC | 1x with 1 GB | 14 | 8,863 writes and 59,252 reads a second, with p99s of 877 and 1,081 ms. The longest gap was 1.7 s, and the generator dropped about 1% of the calls at its limit in flight. |
| Six cores of a shared machine, overloaded | 0.5x with 50 MB | 13 | 54% of the calls, with a median of 17-25 s. The generator itself lagged. Renewals had a p99 of 1.8 s. |
| Shared machine, before the pacing of grants | 0.02x with 20 MB | 11 | The longest gap was 4.8 s. |
