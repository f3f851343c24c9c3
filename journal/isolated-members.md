# A member that has lost the store and its peers

## Problem

Such a member measures no lag, so it stayed in service. With three of seven cut off, 44% of all stock clients' writes failed for as long as the fault lasted,
and their watches on those members were silent. Clients inside the zone may have no other member, and must keep their stale reads.

## Options

| Option | Verdict |
|---|---|
| Leave service, as a lagging member does | Not built. It ends stale reads |
| Close the connections, and delay new ones | Not built. A client without another member waits for that delay, and the others return after it |
| The same, and keep a connection that is used at once | Not built. A busy client always looks like one without another member |
| `REFUSED_STREAM` | Not built. gRPC repeats such a call only once, so up to 18% would still fail |
| **Refuse each call that needs the store with `Unavailable`, `there is no connection available`** | Chosen. `clientv3` sends even a write to its next endpoint after that text. 0 of the writes failed from 4 s into the fault, and no lease was lost |

The text promises that the call had no effect, so the check precedes everything else. Calls with a request ID and connections of the Go client are exempt.

A client whose members are all isolated would repeat each call 100 times. A call that returns a third time within 250 ms, with the same request and deadline, therefore waits for the store as before.
The first version treated calls without a deadline in the same way, and every third of a series of equal calls timed out. Those are now refused after 1 s.

Watch streams of `clientv3` end 2 s later with the same error, after a progress notification for watches that would resume at a compacted revision. One that keeps returning is accepted, and tried again after 30 s.
Other clients may not resume a watch, so theirs stay. Up to 250 refused connections a second get a GOAWAY, so that a load balancer can choose again.

## When

The store must have been unreachable for 2.5 s, and most of the peers of the last 15 to 30 s before that must have been gone for 0.5 s. Peers that were lost earlier say nothing about the outage.
Keep-alive streams and the lease timers are untouched: the member already ends those streams, and counts no time without the store.
