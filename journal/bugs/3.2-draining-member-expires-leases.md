# 3.2 A draining member expired renewed leases

Status: fixed

## Found by

Independent testers (models) of client histories and of coordination.

## How it showed

All members got SIGTERM while one watcher did not read, which held a drain open for 5 s. Renewed leases of 5 s were gone after the restart.

## Cause

The expirer belongs to the replica, which outlives the API server. It counted time whenever the store answered, although the member refused renewals.

## Fix

The member calls `Expirer.SetAcceptsRenewals`. Its lease time stands still before it first serves, while it drains, and while it is out of service for lag.

## Cost

Not measured. A member that does not serve expires nothing; the next rank does so 0.4 s later.

## Test

`TestDrainingMemberExpiresNoLease` in `tests/leases`.
