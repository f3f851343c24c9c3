# Lease expiry without a leader

[The failover period](lease-failover.md) replaces what this entry says about who proposes an expiry, and about dates.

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

## Second design: outages, stalls and ten times the leases

Release 0.1.2 had five faults here. `go test ./tests/leases -previous-release` reproduces four: 6 log commands for one
lease after a stall of 2 s; a restarted or resumed member reporting 9 or 10 s where the others say 4 or 5; an abandoned
10 s lease alive after 20 s of service between stalls; and up to 18 of 18 renewed leases lost while the store refused
writes. The fifth, superlinear expiry, needs the benchmark. This section replaces what the ones above say about
barriers as evidence, the fixed grace period, the tick and the size of an expiry.

### Refused writes

The first test (three linked members, 13 s of failing PUTs) passed on 0.1.2. A member that knows of an open position
cannot pass a barrier, so its timers stopped by accident. Leases are lost by a member that hears of no write (cut from
its peers), or once the log has dropped the waiting batches (26 s).

| Option | Result |
|---|---|
| Use the member's health flag, which now follows PUTs | An idle member sends no PUT, so it never learns. The flag also takes 2.5 s. |
| Write a probe only just before the expiry | An outage that ends just before the deadline leaves the client no time. |
| Every member writes at each poll near a deadline | 5 entries a second for each member, for one short lease. |
| **Any commit is evidence; write only if the log stands still for 300 ms** | Chosen. Free on a busy cluster. The probe is an expiry of no lease, which 0.1.2 applies as a no-op. |

An expiry also directly follows a write of its own proposer. That costs one round trip, and keeps an expiry from
waiting out an outage that began just before the deadline.

If only the member with the client's stream cannot write, the others are right to count. That member's flag ends the
stream after 2.5 s, but a 5 s lease is renewed up to 2.2 s in, and `clientv3` waits 0.5 s more: too late. Ending
streams after any 1 s stall would make every password client log in again at each hiccup of the store. So a member
ends them after 1 s only if it has seen another member's entry meanwhile. The others' probes provide that entry.

### Grace periods

| Option | Result |
|---|---|
| A full grace period after each interruption (0.1.2) | No bound. |
| One grace period for each renewal | An early short stall uses it up, and a long outage later gets none. |
| Full periods, capped at one beyond the TTL | Meets the bound only on paper. A stall is measured from poll to poll and includes the log's retry delay, so by estimate 1.3 s every 3 s gives 47 s against a bound of 40. |
| **The same cap, and a period that follows the interruption's length** | Chosen. Renewals wait in the member through a short stall, so it needs little grace. |

The stall limit followed the previous poll alone, so one stall tripled the limit for the next. It now needs two slow calls in a row.

### A lower bound for the TTL

Expiry needs a time after the renewal's commit, and a lower bound needs one before it. The time of apply is only the former.

| Source | Result |
|---|---|
| A barrier each second | Exact, but three GETs each on an idle cluster. |
| **The log's last 404 or own batch** | Chosen. The same proof for free. A barrier is needed only while others' entries postpone the idle poll. |
| **The entry's date, stored in the lease record** | Chosen where the member lagged or restarted. Costs 7 bytes a record, and 1 s for the resolution of dates. The first version stored log time, which a time correction moves away from the date for good. |
| 0 for a record without a date | True, but every long lease would read 0 after an upgrade. The lease clock gives a loose bound instead. |

Reporting serving time would be closer after an outage, but a member cannot tell its own interruption from everybody's.

### Ticks

A tick stamped every lease that was renewed since the previous one. Now it writes one record under its position, and a
lease belongs to the first tick at or after its renewal. A count in memory deletes the record with its last lease. The
alternative, a start time that a renewal can compute from a cap on the next tick, loses up to a minute of every long
lease whenever a short one lowers the cap.

Timers are in one heap for each grace length, where the order of ends is the order of deadlines. I first wanted serving
time to jump with the lease clock, which needs no scan. That is unsafe: the sum of the larger of two shifted intervals
can exceed real time. The timers are scanned instead, off the apply path, when the lease clock has gained 250 ms.

### Renewals

One command for each lease and stream is in the log, and one more collects the repeats. A member-wide window of 2,048
keeps a burst from filling one entry. Streams enter it whole, by their most urgent lease: ordering single renewals
would hold back each stream's responses, which are in order, and so cause more repeats. A fixed window would lose
leases on a slow store, so it doubles as streams wait. Counting a stream's own renewals against it held one stream to
34,000 a second, so it counts only those of the others.

### Mass expiry

400,000 leases with one key each, three members, single runs on the shared machine. The rate is that of the first seconds.

| Change, cumulative | Last expiry | Write p99 | Apply for each lease |
|---|---|---|---|
| Heaps, five commands of 1,000 in flight, one proposer | 10.9 s | 221 ms | about 19 µs |
| ID order within 250 ms (and random key names from here on) | 8.8 s | 162 ms | 16 µs |
| One Pebble iterator for a batch's metadata scans; sort keys inside the heap | 7.7 s | 117 ms | 12 µs |
| The work meter charges expiries | 35 s | 197 ms | |
| A fixed allowance for each expiry | see `docs/leases.md` | | |

The meter repays its debt by log time, which advanced in steps of a second under load, so most of each step was lost.
What remains is cache misses: the attachment's seek, the key's head, and two maps of leases.

A revocation measured a lease's keys and then scanned them again to delete them. Keeping the key of a lease that has
only one removes the second scan, which was 18% of apply in a profile.

### The first renewal

With the machine at a load average of 117 on 32 cores, the outage benchmark lost 851 leases. All had also expired by
its end, so their clients had given up before the outage. `clientv3` waits only 5 s for a lease's first response,
whatever the TTL, and the window let a 60 s lease wait 2 s for each doubling. A lease younger than 5 s, or not yet
applied, is now as urgent as one with 5 s left. That the window was the cause, and not a starved client, is a guess.
The next run lost none, but the load average was 50-80.

On a quiet 32-core machine, three runs of the mass expiry ended after 8.3, 7.7 and 7.4 s, with a write p99 of 141, 115
and 120 ms. The expiry is bound by one core in apply, so a smaller window would buy latency with time.
