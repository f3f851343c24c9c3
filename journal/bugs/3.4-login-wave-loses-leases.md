# 3.4 A restart lost the leases of clients with passwords

Status: partly fixed; no fix is possible for the rest

## Found by

The project had recorded it.

## How it showed

After a restart of all members, 331 of 430 renewed leases of 10 s expired.

## Cause

The key of the password tags is only in memory, so each returning client needed a bcrypt hash. The queue outlasted the grace period.

## Fix

While logins with an earlier token wait for a hash, a member suspends its lease timers and tells its peers to do so. That holds only for 2 minutes after it starts to serve or the number of members that it hears changes, which no client can cause. The key stays in memory, because storing it would make guessing passwords cheap.

`clientv3` still closes a keep-alive channel after one TTL without a response, so its program has to call `KeepAlive` again.

## Cost

Abandoned leases expire up to 2 minutes later after such a change.

## Test

`TestWaitingLoginsOfReturningClientsSuspendLeaseTimersOnAllMembers` in `internal/api`, and `TestSuspensionDoesNotCountTowardTheTTL` in `internal/replica/lease`.

## Independent check

An independent tester (a model) of the fix found a regression. Login loops of one client, with a wrong password or at feature version 2, kept an abandoned lease of 5 s for 126 s, and each restart began that again. Any waiting login with a token counted, however short its wait.

Now a connection counts only if it arrived within 15 s of the change, and has waited 0.5 s for its turn, with one of up to 8 logins that preceded its first hash. Connections take turns, so that wait needs many of them. The lease then lasted 5.8 and 5.9 s.

A first attempt counted one login for each connection, and the restart lost 49 of 430 leases: each client also logs in for its watch.

`TestRepeatedLoginsOfOneConnectionSuspendNoLeaseTimers` and `TestConnectionCountsOnceInEachWaveThatItJoinsInTime` in `internal/api`.

## Many connections with one token

The holder of a token could still suspend the timers with a wrong password on many connections. A returning client sends the password that its token was issued for, so the first failed hash now removes all connections with that token from the wave. Other tokens of the user still count. The key is the token's claims, because its text has many encodings.

Test: `TestFailingLoginsOfManyConnectionsSuspendNoLeaseTimers`. Its earlier form demanded that result before any hash, when nothing tells a wrong password from a right one.

## The rest

A client with the right password on many connections, or with a different token on each, sends what as many returning clients of that user would send. A member cannot tell the two runs apart before each hash, and counting the time in the second loses renewed leases. `TestLoginsWithManyTokensOfOneClientSuspendNoLeaseTimers` is an expected failure.

## Tests without the fix

The tests fail with their part of the fix removed: the suspension, its broadcast, its effect on the timers, the conditions on a connection, and the failed tokens. `TestRepeatedLoginsOfOneConnectionSuspendNoLeaseTimers` uses the right password, because the rule on failed tokens would otherwise make it pass.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passed once, and 200 clients with passwords lost no lease in a crash loop of 60 s (1 s down, 3 s up). The rule on wrong passwords was checked only by its test, which fails without it.
