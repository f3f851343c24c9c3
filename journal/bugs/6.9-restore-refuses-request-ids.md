# 6.9 A restored or imported cluster refuses new request IDs

Status: partly fixed

## Found by

Independent testers (models) of upgrades and of recovery.

## How it showed

After one write by a client whose clock was 9 minutes ahead, a restored cluster refused all request IDs, proxy writes and locks for 9 minutes. After an import, so did a clock that was behind.

## Cause

Responses are not transferred, so one floor above every applied ID kept retries from applying twice.

## Fix

An import sets no floor, because etcd has no request IDs. A restore carries the IDs that are ahead of the date, without their responses and up to 1 MiB, and keeps the floor for all others.

Open: the floor still refuses a clock that is behind, for as long as its lag. Accepting it needs every ID of the last 10 minutes, which is millions at the reference load.
A backup file below feature version 4 does not carry the IDs, so that earlier releases can read it; `restore` prints when its floor ends.

## Cost

Backup format 2, from feature version 4 and only with such IDs.

## Test

`internal/state/backup/requests_test.go`, with the expected failure `TestRestoreAcceptsRequestIDOfClockThatIsBehind`.
