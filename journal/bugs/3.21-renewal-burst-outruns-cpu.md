# 3.21 A burst of renewals outruns the CPU

Status: reduced. On two saturated cores, three runs closed 0, 97 and 2,384 of 250,000 channels, against 2,553-7,341 before grants were paced.

[Bursts of renewals](../renewal-bursts.md) has the causes, every attempt and the next steps. `BenchmarkOutage` in `tests/leases` shows it.

## What is left

`clientv3` closes a channel whose first renewal has no response in 5 s, and then sends no more. The lease expires a whole TTL later, so no rule of expiry can save it: the response must come sooner.

| Option | State |
|---|---|
| Answer the first renewal from local state, with the TTL that the grant has left | Rejected. It could follow an acknowledged revocation. With a read barrier it waits for the same store and processors as a commit. |
| Delay expiries while the processors are saturated | Rejected. The client has stopped renewing, so the lease would only expire later. |
| Raise the rate of grants slowly after a backlog, and keep the streams in a stall that load explains | Built once. Its only runs, on a busy machine, showed no gain. |
| Begin to pace grants at 128 renewals in flight instead of 2,048 | Not run. |

The last two may help, and remain unmeasured on an idle machine. Neither can give a bound, because the store and the clients share the two cores, and their delays count toward the 5 s.
Four cores closed no channel with 400,000 leases, in one run. A `DialTimeout` above 4 s lengthens the client's wait.

## Large puts on the same connection

One stock client renewed 1,000 leases with a TTL of 5 s, and kept 3,000 puts of 10 KB in flight. With a small share of a machine at a load average of 150-250, it lost 702-982 leases in four runs, and 989 with release 0.3.
With a fair share neither release lost any, nor did a run that sent the puts through a second client.
*Inferred from grpc-go's writer:* it sends one message of each stream in turn, so on a connection with a backlog each renewal waits for all puts.
