# The Lock and Election services

## Failed calls

Calls with one lease share a key. In 0.1.2 a failed call deleted it only if it could prove that no other call had returned it. After a retry it
could not, once the key had become the oldest, so 18-26 of 200 trials left a failed caller as the owner.

| Option | Result |
|---|---|
| Count the calls of each key on the member | `clientv3` sends the retry to another member. |
| Let only the latest put return the key | Fails if the lock is released before the retry's put, and the retry then times out. |
| Record failures in the value or in another key | A Campaign's value is the user's, and another key under the name is a candidate. |
| A `Withdrawal` command that names the version of its put | Chosen. The key goes exactly when all its versions are withdrawn. Any other put keeps it. |

The withdrawn versions are the value of the key's lease attachment, so nothing else has to remove them. They are a set, not a count, so a withdrawal can be repeated.

A put that times out has no known version. Repeating it under its request ID was the first idea, but a put that had never applied would then apply late, and could overwrite
a newer proclamation. The member first spends the ID on an empty transaction, and repeats the put only if that ID was taken.

`BenchmarkFailedLocks`: no stuck lock in three runs of 400 trials.

## Client-side mutexes

The transaction of `concurrency.Mutex` can commit after its deadline. Deleting such a key afterwards is unsafe: a retry adopts the key with a read, which no member can count.
So a member can only decline to start. `BenchmarkMutexDeadlines`, 2,000 attempts with deadlines of 0-250 ms, three runs:

| Threshold, as a percentile of write latency | Acquired | Stuck |
|---|---|---|
| None | 1,539; 1,485; 1,517 | 460; 514; 481 |
| 10 | 1,538; 1,490; 1,509 | 146; 184; 186 |
| 50 | 1,457; 1,471; 1,481 | 53; 65; 61 |
| 90 | 1,373; 1,308; 1,384 | 9; 8; 4 |
| 100 | 1,266; 1,282; 1,270 | 7; 2; 1 |

The default is 90. It removes 98.6% of the stuck locks, which leaves 0.35% of the attempts (etcd: 0.5-2%), and refuses 10.5% of those that would have succeeded.
50 refuses 3%, but leaves eight times as many stuck. A refusal costs one attempt, and a stuck lock blocks everyone for the life of a session.
The rule covers only transactions that create an absent key with a lease, because for any other write it would be all cost. Latencies above 1 s are ignored, so that a stall refuses nothing afterwards.

## Many waiters

Each waiter scanned all candidates when it joined and whenever its predecessor left, and each observer scanned them at every change. Now one tracker for each name and member
scans once and follows the events. It holds the oldest 4 MiB of candidates, since a name can be any prefix. An index by create revision in the store would also
serve client-side mutexes, but would cost every write of every key. History needed nothing: scans already skip buckets without live keys.

`BenchmarkHandOffs`: 19.5-19.7 hand-offs a second with 8 waiters, and 15.0-15.7 with 10,000 waiters and 1,000 observers. The test counts one examined event for each change, and one
for each observer and leader. The difference in rate was not profiled; each hand-off there also sends 1,000 responses over the one connection of the client.
An observer that lags by more than 256 leaders, and a `Leader` call that overtakes the tracker, still scan.

## Failover

A client that moves a waiting call to another member leaves an attempt behind, which may be paused before its put.

| Option | Result |
|---|---|
| All attempts put under the call's one request ID | They share a version, so an abandoned attempt must not withdraw, and it cannot tell that from a cancelled call. The client would have to send the cleanup, which it cannot once it has crashed or the ID is 10 minutes old. Campaigns wait for hours. |
| A plain repetition with the same lease | The paused attempt can put the key after Unlock, and a killed one keeps its version for good. |
| The call's ID covers the grant; each attempt has an ID for its put, and lists those before it | Chosen. Members clean up as before. The new attempt puts first, and then spends each earlier ID on an empty transaction, or withdraws its version if it was taken. |

It needs no new command. A call [claims its attempt](bugs/50.1-resent-attempt-shares-its-put.md) beside the put. A failover costs one more round trip for each earlier attempt that had not applied, and three for one that had.
