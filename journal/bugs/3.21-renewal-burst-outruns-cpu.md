# 3.21 A burst of renewals outruns the CPU

Status: partly fixed. Channels still close if the standing renewals alone exceed the processors, as when those slow down after the grants

## How it showed

`clientv3` closes a channel whose first renewal has no response in 5 s, and then sends no more. The lease expires a whole TTL later, so no rule of expiry can save it: the response must come sooner.
With 250,000 leases on two cores that the members shared with the clients and the store, three runs closed 0, 97 and 2,384 channels.

## Cause

Grants were unlimited until 2,048 renewals took 0.5 s, and again directly afterwards. Each adds a renewal with that deadline.

## Fix

A window of grants follows the delay of first renewals. A repeat shares the command in flight, first renewals precede the others, and grants almost stop once the standing renewals have a backlog.
Bursts of renewals has the measurements of the [window](../renewal-bursts.md#a-window-of-grants) and of [the rest](../renewal-bursts.md#standing-renewals-that-fill-the-processors).

## Attempts with the window alone

With all three members on one core of a starved machine, runs still closed up to 595 channels. No limit in the member bounds the time that a client or the store waits for a processor. A `DialTimeout` above 4 s lengthens the client's wait.

A throwaway build logged the window, the requests and the proposals of each second in `BenchmarkGrantBurst -leases 250000 -clients 250`. The channels close only after 25-60 s, when the *standing* renewals near the capacity:
about 200,000 leases of 60 s for three members on one core. Leases that were granted together are due together. Once such a wave takes over 0.5 s, the clients repeat their requests,
and a member went from 5,000 requests and proposals in one logged interval to 40,000 requests and up to 25,000 proposals. Apply was 40% of the profile. A first renewal then waits two commits, because it follows a repeat on its stream.

| Option | Result |
|---|---|
| Two slots instead of 64 while a backlog's commits take over 1.25 s | Closed channels, one run each, before and with it: 278 and 302 (members on one core, the rest on another); 869 and 199 (all on one core); 0 and 5,187 (the rest on three cores). The lost leases were granted before the delay rose. Not kept. |
| Answer a repeat from the earlier command, after a barrier | Built later. A lease must last its TTL from the sending of the last successful renewal, which the failover period of the other members provides. |
| Let a first renewal overtake the responses for other leases | Not built. The proxy and the Go client of 0.4 match responses by their order. |
| Propose a waiting repeat as soon as a first renewal follows it | Not built. In a burst of grants no repeat would share a command, which raises the load that causes the delay. |

## Test

In `internal/api`: `TestFirstRenewalBehindARepeatWaitsForOneCommit`, `TestRepeatSeesTheWritesThatWereAcknowledgedBeforeIt`, `TestFirstRenewalsAndRetriesBeforeThemPassAFullWindow`,
`TestBacklogIsHedgedOnlyFromALongLag`, `TestSlowFirstRenewalLimitsTheGrants` and `TestGrantWindowFollowsTheFirstRenewals`.
`TestLastingBacklogOfRenewalsAdmitsNoGrant` is expected to fail: one slot remains, because a flood of one client would otherwise stop the grants of all. `BenchmarkGrantBurst` in `tests/leases` shows the losses, which depend on the speed of the machine.

## Large puts on the same connection

One stock client renewed 1,000 leases with a TTL of 5 s, and kept 3,000 puts of 10 KB in flight. With a small share of a machine at a load average of 150-250, it lost 702-982 leases in four runs, and 989 with release 0.3.
With a fair share neither release lost any, nor did a run that sent the puts through a second client.
grpc-go sends one message of each stream in turn, so on a connection with a backlog each renewal waited for all puts. A link of 40 Mbit/s reproduces it on idle cores.
That is fixed: such a connection [sends only the admitted puts](../upload-admission.md). `TestConnectionWithBacklogOfRequestsGetsNarrowWindow` covers it.
