# Lease expiry without a leader

## Problem

etcd's leader keeps the lease timers. Public reports show what that costs: a stalled former leader revoked leases
that were being renewed, every election reset all TTLs, and mass expiry delayed other requests. Tailrace has no
leader, and no clock may decide more than when a lease expires. The requirements:

1. Never early, as seen by a client.
2. An outage of the store, or of all members, must not release every lock.
3. Replacing members one by one resets no TTL.
4. An idle cluster writes almost nothing, and seven members do not all propose each expiry.

## Design

Grants and renewals are log commands; a renewal writes one record of about 20 bytes. Each member times each lease
on its monotonic clock from the moment it applied the renewal, which is after the commit. An expiry carries the
position that its proposer had applied, and skips every lease renewed or granted after it. That one number also
covers a lease that was revoked and granted again under the same ID.

### How long an expiry stays valid

| Option | Result |
|---|---|
| A few positions | Positions advance 100 times a second under load, so an 80 ms commit already uses 8 and a slow one voids the expiry. |
| A short log time | Log time stands still on an idle cluster. The expiry's own entry can be an hour later than the last one. |
| **Either: 16 positions or 3 s** | Chosen. A proposer that stalls on a busy cluster exceeds both. |

### Outages

Timers run on *serving time*, which stands still while the store is unreachable, or when more than 1 s passes
between two polls (a pause, a stalled barrier). After such an interruption, and after a start, no lease expires for
its TTL or 10 s, whichever is less.

The member's reachability flag alone is not enough. It needs seconds to notice an outage, and an expiry proposed in
that time is the first thing to commit afterwards. So within 3 s of a deadline each poll passes a read barrier, and an
expiry is proposed only directly after one. With that barrier removed, `TestOutageLeavesTimeToRenew` loses a 3 s lease.
A lease of 5 s or more that is renewed at a third of its TTL never gets that close, and costs no barrier. The seconds
before the flag changes do count toward a longer TTL; the grace period covers them.

A fixed 1 s stall limit would mean that nothing expires on a store with 2 s latency. The limit is three times the
previous poll's duration if that is more.

### What a new member knows about a lease's age

| Option | Result |
|---|---|
| Nothing: start a full TTL | etcd's behaviour. With regular rolling restarts, a one-hour lease never expires. |
| Log time of the renewal | Free, but it counts outages, and a jump of the store's clock would expire leases early. |
| Log each lease's remaining TTL | 40,000 IDs in the log for every round. |
| **One replicated lease clock** | Chosen. |

A *tick* adds to the clock the serving time that its proposer measured since it applied the previous tick, and only
one tick per sequence number applies. So the clock is never faster than real time, and it skips outages. A lease
starts on this clock at the first tick after its renewal. A new member thus underestimates an age by at most two
tick intervals, and members that saw the renewal still expire the lease on time.

The interval is a tenth of the shortest TTL above 10 s, and at most a minute. Shorter leases cause no ticks, because
the grace period gives them a full TTL on a new member anyway. The cost on an otherwise idle cluster: one entry
every 6 s for a 60 s lease, and none without leases.

### The client's view

A client starts the TTL when the response arrives, and another member may have applied the renewal earlier. Subtracting
that time from every response would turn each TTL of 10 into 9, as TTLs are whole seconds. Instead members wait
500 ms beyond the TTL, and `AdjustTTL` subtracts only what a proposal took beyond 400 ms. A grant that is retried with
its request ID renews the lease, for the same reason.

### Who proposes

A member waits 400 ms for each live member with a lower ID, up to four. In the simulated tests with seven members,
one lease takes one proposal, and 4,000 leases that end together take two commands of 2,000.

## Cost

`go test ./internal/state -run '^$' -bench Expire`: 76 ms to expire 4,000 of 40,000 leases with one key each (one run,
on a shared 32-core AMD EPYC machine), so one command of 2,000 holds apply for about 38 ms.

Attached keys are records in the store, ordered by lease and key, so memory does not grow with them and a revocation
deletes in key order. etcd checks every attached key's permission on each put with a lease, which is quadratic for a
user without the root role. Here each lease caches the last user that passed. A first version also cleared that cache when
a key was attached; removing the code failed no test, and it was redundant, as the attaching put replaces the cached user.
