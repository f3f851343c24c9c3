# 8.17 A Lock call could not fail over after the first probe had timed out

Status: fixed

## Found by

CI, on an overloaded machine.

## How it showed

`TestLockOfGoClientFailsOverBetweenProxies` got `Unavailable` when its proxy was killed.

## Cause

After a timeout of the first probe, a second one identified the endpoint but discarded its description. The endpoint got calls, and a Lock call before the next check could not fail over.
This was reproduced in simulated time. CI's log does not show whether its failure took this path.

## Fix

The identifying probe records the description. The tests in `tests/proxy/twoproxies_test.go` also wait until the proxy confirms an attempt, which is the condition for failover (7.34). Their assertions are unchanged.

## Cost

None. A call that is sent before its endpoint has answered any probe still cannot fail over.

## Test

`TestLockCanFailOverAfterTimeoutOfFirstProbe` in `client`, which fails without the fix.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The test fails without the fix; not run on real processes. The three tests that now wait for the proxy's confirmation keep their assertions.
