# 30.1 A limit on a starting cluster's connections loses renewed leases

Status: fixed before a release, by undoing 49bcbfe1. Found by an independent model's check of that change.

**Symptom.** 300 stock clients behind one load balancer renewed leases of 10 s. All three members restarted, and two of them were wiped. The first served after 1.6 s, but closed all connections above 105 for up to 9 s.
In two runs, 78 and 79 keep-alive channels closed, and those leases expired. Without the limit none did.

**Cause.** The member [left clients to the members that were starting](../wipe-of-all-members.md#connections), however far from serving those were. Each refusal also lengthens the client's backoff.

| Option | Verdict |
|---|---|
| A shorter ramp, or one only after a long outage | Not built. Any refusal lengthens the outage of a client that has no other member, so some range of TTLs loses leases that it would have kept. |
| A limit only while the member lags | Not built. All clients connect within 200 ms, before a lag shows. |
| **Undo it** | Chosen. The first member to serve again takes most clients, until it sheds them. |

**Test.** None: the mechanism is gone.
