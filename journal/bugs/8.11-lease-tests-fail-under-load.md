# 8.11 Lease tests failed now and then on an overloaded machine

Status: partly fixed; the remaining test passed 20 of 20 starved runs, and the cause of its failures is unconfirmed

## Found by

A developer (a model).

## How it showed

Three copies of four tests ran on two cores of a machine that was overloaded already. The other load varied, and was lower in the last run.

| Failures in 9 runs | Before | After |
|---|---|---|
| `TestKeepAlivesSurviveOutage` | 7 | 0 |
| `TestKeepAlivesLeaveAMemberThatCannotWrite` | 6 | 0 |
| `TestRepeatedRenewalsCostOneCommand` | 4 | 0 |
| `TestRenewedLeasesSurviveRefusedWrites` | 0, but some with more copies | 0 |

## Cause

- The first test slept for 1 s and then cut the store. Under load some first renewals were still unanswered, and `clientv3` waits only 5 s for those.
- One process runs the stores and clients of all tests. The first test's 4,000 concurrent callers delayed the other tests' writes by up to 5 s. The last test takes 1.7 cores during its outages.
- Bugs 3.5 and 3.17 of the product.

A wrong guess: that `KeepAliveOnce` retries `no leader` in a tight loop. A delay of that refusal saved no CPU time, and was undone. The call opens one stream, without `hasleader`, and waits.

`TestStaleReadsWorkThroughStoreOutage/streams` in `tests/overload` passed 24 of 24 runs with four copies on two cores, and 12 of 27 with nine. With only the nine members on those cores, the slowest read took 0.23 s. With only the test processes there, each of which runs 21,000 callers, it took 1.7 s. That suggests a delay in the test's own client. That test is unchanged, and failed with less than about half a core.
Another developer (a model) later ran it starved of CPU, and it passed 20 of 20 runs, so that cause is unconfirmed.

## Fix

The first test waits for the first responses. It, the second test and `TestMassExpirySparesRenewedLeases` run alone. No limit or workload changed.

## Cost

The package takes about a minute longer.

## Test

Those in the table.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. No limit, workload or assertion is weaker; the wait for the first responses is justified.
