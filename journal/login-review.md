# Review of logins, locks and leases

A review by someone who wrote none of the code, by reading it and by tests with `clientv3` on member processes.

## The requirements on logins

| Requirement | As found | Now |
|---|---|---|
| The hash cost is not lowered, and the password is checked | Held | |
| A wrong, changed or deleted password fails | Held, also for a user that was created again, after disabling authentication, after a restore, and on a member that lags | Each is a test in `tests/locks` |
| Guessing is no cheaper without a token, with another user's token, or with a backup | Held | |
| Nor with the user's token | Held: one guess without a hash for each hash that matches | The same, after at most eight |
| Nor with that token and a copy of the bucket | **Failed** with access to a peer port | The tag key is encrypted |
| Nothing shows which users exist | **Failed** for a hash with a cost other than 10 | Every failure does equal work |
| One client cannot starve the others | **Failed** in five ways | See below |

### The tag key

Members sent the key to every peer, and adopted any older one. A copy of the bucket has the peer CA, and the prefix proof believes the other
end's verdict, since it only guards against mistakes. This was found by reading; no impersonating peer was built.

| Option | Result |
|---|---|
| Document it | The holder of the copy can already forge tokens, but a password may be valid elsewhere too. The requirement is explicit. |
| Drop the tags | Misses the target of 4,000 users (`logins.md`). |
| Encrypt with a secret in the bucket | The copy has it. |
| **A key pair for each process, with the public key in its member record** | Chosen. Publishing one needs write access to the live prefix. A new member gets the key one refresh of the records later. |

A writer of the live prefix is a member for all purposes, and still gets the key.

### Equal work

An import from etcd keeps its `--bcrypt-cost`, so with cost 12 every existing user failed four times as slowly as an unknown one. A decoy with the cost of
some other user would still tell a mixed population apart. Each failure now does the work of the highest cost, up to 16. The price is that one costly hash slows all failures.

### Starvation

| Fault | Change |
|---|---|
| Addresses that fill their shares one after another get 1, 1/2, 1/3 and 1/4 of the limit. That passes twice the limit, which refused every login, even with a tag. | Users have their own limit, and a connection's first call is always admitted. |
| The JSON gateway passed no address, so all its callers shared one turn and one share. | It passes the address. |
| One connection could fill the share of its address, or of a user that a fleet shares. | Connections take turns, and shares are by connection. |
| One stolen token, even an expired one, kept all tags of its user suspended. | A mismatch suspends that tag alone. |
| Logins for a user of cost 16 raised the estimate of a hash above a 5 s deadline, so nobody with one got a hash. | The estimate is at most 1 s. |

Left: a client with many addresses, or with many connections on a shared address, gets that many turns. Grouping IPv6 addresses by /64 would put a whole subnet
in one turn. A hash cannot be interrupted, so logins for a user of cost 16 still delay others by seconds. One user can take seven hashes in eight from anonymous callers.

`BenchmarkServices` after these changes, one run on a shared 32-core machine: all 4,000 registered within 17.2 s, with no lost lease and no refusal.

## Locks and leases

At feature version 3 nothing failed: campaigns retried across members through kills, a wipe, a pause and an outage, Unlock against a failed Lock, and the TTL after
all members were killed or wiped. The tests of `tests/leases` and most of `tests/locks` also ran once at feature version 2, with and without a member of 0.1.2:

| Cluster | Result |
|---|---|
| With 0.1.2 | One leader at a time. The old member still has its faults: "future revision", a TTL that is too high, and stuck keys after two failed attempts. |
| With 0.1.2, writes refused for 26 s directly after an upgrade | 9 of 18 renewed leases were lost, and none with three old or three new members. The new members had not yet admitted the old one, which takes until its next heartbeat. 0.1.2 is known to expire leases in such an outage without peer links. |
| Feature version 2 | A restarted member reports a TTL of 0 for a 10 s lease, as documented. A failed call ends a waiting call with the same lease, as in 0.1.2. |

A cleanup is also lost when its member replaces its database, when the outcome of the put stays unknown beyond the request ID's window, or when the password changes
meanwhile. These were found by reading, and are now in the manual's table with the same remedy.

## Changed tests

| Test | Verdict |
|---|---|
| Idle cost of the log | It had to allow self-tests and audits, but took its limits from their intervals, so a shorter interval passed. The limits are literal again, and that of GETs is 5% instead of 10%. |
| `TestFullDiskCostsOnlyTime` | As strict. It keeps every assertion, and adds that the database is kept. |
| `TestStuckMemberStopsHoldingBackLog` | As strict. It waits for one more condition, and asserts the same. |
| Planted pin bugs | Any false alarm counted, for all four. Now only a stop at a missing entry does, and only for the two that no other checker finds in ten failing seeds. |
| ERROR lines in `tests/faults` | None is tolerated; the pattern is unchanged. |
