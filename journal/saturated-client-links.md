# Saturated client links

## Problem

The [run with 40,000 services](growth-target.md) lost 117 leases, and 231 with a killed zone. Earlier tests of congestion filled the links with writes, and gave the clients a link of their own.
Here each member has one link for clients, peers and the store, capped with `tc tbf` at an MTU of 9,000. `tailrace bench` offers reads and events of several times its capacity.

| Case | Members | Link, Mbit/s; buffer, ms | Clients | Reads; events a second | Value, bytes |
|---|---|---|---|---|---|
| A | 6 | 8; 100 | 1,200, and 150 stock | 12,000; 12,000 | 1,000 |
| B | 6, of which a zone of 2 is killed | 10; 20 | 3,000 | 5,000; 40,000 | 1,000 |
| C | 3 | 60; 50 | 600, and 90 stock | 1,200; 9,000 | 6,000 |
| D | 3 | 60; 50 | 600, and 90 stock | 6,000; 2,000 | 6,000 |

All runs shared a 32-core machine at a load average of 130-290, lasted 45-75 s, and had a reconnect period of 20 s. **Each figure is one run.** At 20 Mbit/s, case A lost nothing.

## Causes

A throwaway build printed the state of each timer at its expiry, and that of admission.

| Cause | Evidence |
|---|---|
| The renewer took silence for death. Its last response was still in the socket, or the next request or connection was lost. | Every expiry of case B was by the renewer, with no open renewal and no failover period |
| A reconnection outlasts the failover period. | Case A proposed expiries 22-34 s after the TTL, and reconnections took up to 29 s there, 48 s in case B and 39 s on the VMs |
| Events passed no limit unless their caller was heavy beside light ones. Admission held back reads and writes instead. | The gate `serving` was at its minimum of 10 calls a second, and the link's delay stayed above 2 s |

The VMs' logs do not show which cause applied there. In the run of 10 minutes the generator also lagged by up to 57 s, which exceeds the TTL of 15 s, so some of those 117 were not renewed at all.

## Design

- **The gate `events`** limits the bytes of watch events once the link's delay has exceeded 200 ms for 400 ms. It uses the rate estimator of `serving`, with a target of 100 ms. A watcher that waits falls back to the history.
- **Its limit is the signal for leases.** While it lasts, and that is at least 6 s, the member's own leases get the failover period, and its record has the lag mark. Every member then waits up to a minute after the TTL.

| Option | Why not |
|---|---|
| Charge events at `serving` | That gate also limits saturated processors, and refuses. Not run |
| Suspend the timers while the link is saturated | A lasting overload would keep a dead holder's locks without a bound. Not run |
| A failover period for each connection with unacknowledged output | A dead host looks the same, so its locks would always be free 20 s later. Not run |
| `TCP_NOTSENT_LOWAT`, and priority within a connection | The queue is in the link, behind hundreds of connections. Not run |

## Results

| Leases lost | Before | After |
|---|---|---|
| Case A | 5; 0 in a run of 50 s | 0; 0 |
| Case B | 199; 125 | 0; 0 |

The first run after the change had an untuned gate. Both precede one addition: a saturated member delays its own expiries by a minute, without reading its mark from the store.

Case C shows what the gate gains by itself, because no version loses a lease there. Times are in ms.

| Events' target; burst; fast growth after | Renewal p50 / p99 | Failed reads | Failed writes | Events a second |
|---|---|---|---|---|
| No gate | 1,131 / 4,391 | 15,962 | 1,212 | 4,555 |
| 200; 100; 1 s | 901 / 3,146 | 601 | 1,219 | 4,278 |
| 200; 10; 1 s | 795 / 2,753 | 2,024 | 1,195 | 4,024 |
| 100; 10; 1 s | 688 / 2,753 | 2,265 | 1,028 | 4,114 |
| 50; 10; 1 s | 557 / 2,392 | 609 | 621 | 3,675 |
| **100; 10; 3 s** | 475 / 2,081 | 633 | 533 | 3,769 |

The kept version also guarantees events an eighth of the cost that passes `serving`. In case D, a flood of reads, it changes little: a renewal p99 of 4,456 against 4,129, and 791 events a second against 854.

## Cost and limits

- Watchers bear the overload: their p99 in case C is 26 s, against 7 s. A dead holder's lock is free up to a minute after its TTL while a link is saturated.
- **Renewals still wait on such a link.** A short buffer drops packets before the measured delay reaches its target, and a refusal takes a packet too.
  In case A the stock clients closed all 150 keep-alive channels, before and after. Their leases survive if they call `KeepAlive` again.
- A link that drops everything looks like clients that have all died, and so does a path that only a minority of the client hosts share. The renewer then expires their leases at the TTL.

## A backlog of events delays expiry

One member sent 100 MB of old events to 200 clients over 40 Mbit/s. Each client also renewed a lease once a second, and a lease of 5 s was granted 3 s into the backlog and never renewed. One run each:

| Link's buffer | Caught up, s | Lag mark until, s | Renewal p50 / p99 / maximum, s | The unrenewed lease |
|---|---|---|---|---|
| 20 ms | 22 | 26 | 0.02 / 9.3 / 12.9 | Still there after 97 s |
| 400 ms | 23 | 29 | 0.4 / 9.8 / 16.5 | Still there after 97 s |

The mark ends within 6 s of the backlog ([13.5](bugs/13.5-dead-hosts-delay-expiry.md)). It stays, because renewals do wait that long, and would otherwise lose their leases.
Removing it first needs renewals that pass the events on their connection and link. [36.1](bugs/36.1-event-backlog-delays-expiry.md) explains the 97 s, and has an attempt.
