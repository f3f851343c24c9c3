# A restart lost the leases of clients with passwords

Status: fixed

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
