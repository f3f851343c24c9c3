# Logins

## Problem

`clientv3` calls `Authenticate` before each new stream (`retry_interceptor.go`), and 0.1.2 computed a bcrypt hash for each, in one queue.
Stopping one of two members with 600 clients expired all 600 leases. Waiting logins filled the in-flight limit, and with a
5 s dial timeout most hashes were for callers that left before the end. A login for an unknown user skipped the hash, which showed who exists.

The target is 4,000 distinct users on seven 8-core members. At 26 hashes a second on two cores, 28 hashing cores give about 360 a second.

## Options

| Option | Result |
|---|---|
| A lower hash cost | Excluded: guessing gets cheaper. |
| A cache of verified passwords on each member | A prototype lost leases with distinct users, because a client's next login goes to another member. |
| Priority for a caller with a token of the same user | A prototype lost none of 1,500 leases. By calculation it misses the target: a start is 12,000 hashes (33 s), and the loss of three members is 3,400 hashes on 16 cores (16 s) where a lease has 10 s left. Kept for the logins that still need a hash. |
| A MAC of the password in the token, under the replicated token key | No hash for repeated logins. Rejected: the bucket and one leaked token would allow offline guesses at the speed of HMAC. |
| The same MAC under a key that exists only in memory, shared over peer links | Chosen. |

Only the chosen design was built and measured; the figures of the third row are arithmetic.

## Details that matter

[The review](login-review.md) later changed how the key is shared, what a mismatch suspends, and the turns in the queue.

- An expired token must count. A client that only holds streams has a token that every other member considers expired after 5 minutes.
  The prototype used `identifyCaller`, and would have failed for such a client. The token never replaces the password.
- A quick answer for a right password is an oracle: the holder of a stolen token could send a guess and cancel it if no answer comes at once.
  So one mismatch suspends tags for that user on that member until a hash has matched. Each guess without a hash then needs a hashed login with the right password.
  A cache of passwords would have needed the same guard, and would have offered the oracle to callers without a token.
- Members adopt the oldest key that they hear. If peer links are cut, or all members restart, tags do not match, and logins fall back to the priority queue.
  0.1.2 refuses a tagged token, so tags start at feature version 3.
- Cheap logins could fill the token cache, which bcrypt had prevented by accident. Expiry is now rounded to a second, so a user has one token a second.
- A caller whose deadline is nearer than 1.5 hash times gets no hash. It is failed at its deadline and not before, because `clientv3` repeats an early
  timeout up to 100 times. For the same reason a full queue answers `Unavailable`: any other code ends a watch for good.

## Results

`BenchmarkServices`, three runs on one 32-core machine: all 4,000 registered after 19.7, 17.2 and 16.0 s, with no lost lease and no refusal through
a rolling restart and the loss of three members. The hashes alone would take about 11 s. The machine also made 28,000 TLS handshakes at both ends, and writes had a p99 of
205-401 ms in one generator's interval at 15 s. The reference load did not run beside it. The gain of each part was not measured by itself;
`TestRollingRestartCostsNoHashAndNoLease` shows that a restart costs no hash, and `TestOverloadedHashQueueWastesNoHash` that the queue wastes none.

Seven unselected VMs at 1x, with TLS and four machines for the services. All started at once, the members restarted 11 s apart, and then a zone of three was killed for 25 s. One run each:

| Build | All registered after | Lost leases | Refusals of logged-in clients | The probe after the kill |
|---|---|---|---|---|
| With the admission of 0.1.2 | 19.9 s | 0 | 29 | |
| With the first [admission controller](admission.md) | 17.4 s | 0 | 0 | p99 2.7 s over 5 s |
| 523c7d4 | 16.5 s | 0 | 0 | p99 1.0 s over 5 s, and 1.3 s in the worst second |

In the last run, 155 of the load's 13 million requests timed out, and some restarts still raised the probe's p99 over 5 s to 0.3-0.8 s.

## A member that returns without the key

One of two members restarted gracefully, and its 600 clients, all of one user, lost 593 leases of 15 s behind 26 s of hashes.
`BenchmarkLoginsAfterRestart` reproduces that on release 0.3 if the new process has no peer link. With a link, the key arrived before the clients did, and no login took a hash.
By the code, a late key has the same effect as none: the first eight mismatches suspend all tags of the user, and no queued login looked at its tag again.

| Option | Result |
|---|---|
| One hash for all waiting logins with the same user and password | Rejected on paper: a caller could queue thousands of guesses, and the next real login would test them all. |
| A cache of verified passwords for every caller | Rejected on paper: callers without a token could guess without a hash, or suspend the cache for a user at will. |
| Hold a new member's readiness until it has the key | Rejected on paper: peers are only a shortcut, and it does nothing without a link. |
| **Check the tag again in the login's turn, and end suspensions when the key changes** | Chosen. A mismatch under another key tested no password. It helps any number of users once the key arrives. |
| **After a hash has matched for a token holder, check the user's other token holders against the tag that was issued** | Chosen. It needs no peer. |

Both go through the existing limit: each mismatch suspends the caller's tag, and each hash that matches resumes one. The kept tag covers the credential revision,
and the caller's token must have the current one, so a change or deletion ends it. It is part of a token that the member would cache anyway, and is deleted after 2 minutes.
One thing is new: a token that was forged with a copy of the bucket gets the guesses of a stolen one, eight and then one for each hash that matches. That copy already has the hashes.

| All processes on four cores of a shared Xeon | Hashes | Closed keep-alive channels of 600 |
|---|---|---|
| 0.3, one user, linked | 0 | 0 |
| 0.3, one user, unlinked | 1,200 | 523 |
| Now, one user, unlinked | 10 | 0 |
| Now, 600 users, linked | 0 | 1, in a run whose start took 4 s instead of 1 s; the cause was not traced |
| Now, 600 users, unlinked | 600 | 504 |

Each figure is one run. The last row is a limit: each password must be checked once, and two cores need over 10 s for that.
No lease had expired a minute after the restart in any run, but `clientv3` no longer renews one whose channel it has closed.
