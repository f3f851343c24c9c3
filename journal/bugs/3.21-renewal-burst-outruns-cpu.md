# 3.21 A burst of renewals outruns the CPU

Status: fixed for members on two cores of their own; open where the members or the clients get far less

## How it showed

`clientv3` closes a channel whose first renewal has no response in 5 s, and then sends no more. The lease expires a whole TTL later, so no rule of expiry can save it: the response must come sooner.
With 250,000 leases on two cores that the members shared with the clients and the store, three runs closed 0, 97 and 2,384 channels.

## Cause

Grants were unlimited until 2,048 renewals took 0.5 s, and again directly afterwards. Each adds a renewal with that deadline.

## Fix

A window of grants follows the delay of first renewals. [Bursts of renewals](../renewal-bursts.md#a-window-of-grants) has both designs and their measurements.

## What is left

With all three members on one core of a starved machine, runs still closed up to 595 channels. No limit in the member bounds the time that a client or the store waits for a processor. A `DialTimeout` above 4 s lengthens the client's wait.

## Test

`TestSlowFirstRenewalLimitsTheGrants` and `TestGrantWindowFollowsTheFirstRenewals` in `internal/api`. Only `BenchmarkGrantBurst` in `tests/leases` shows the rest, because it depends on the speed of the machine.

## Large puts on the same connection

One stock client renewed 1,000 leases with a TTL of 5 s, and kept 3,000 puts of 10 KB in flight. With a small share of a machine at a load average of 150-250, it lost 702-982 leases in four runs, and 989 with release 0.3.
With a fair share neither release lost any, nor did a run that sent the puts through a second client.
*Inferred from grpc-go's writer:* it sends one message of each stream in turn, so on a connection with a backlog each renewal waits for all puts.
