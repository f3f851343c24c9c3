# 1.31 Delayed peer messages kept the tail verified

Status: fixed

## Found by

An independent tester (a model) of the fix of 1.4.

## How it showed

A member's peer links and store responses were delayed by 7 s. Entries of 4-8 s were deleted, and the links failed. It answered a default read at revision 169 after 215, and acknowledged a put at 170.

## Cause

A peer's entry counted as a sight of the tail from when its message arrived. Only an entry of an unlinked member was dated by its timestamp.

## Fix

Every entry is dated by its timestamp.

## Cost

The entries of a peer whose estimate of the store's time is 3 s behind no longer renew the check, so only the member's own probes do.

## Test

`TestDelayedPeerMessagesDoNotRenewTailCheck` in `internal/log`.

## Independent check

The same tester reran its case, and tried followers, a member without the store and wrong dates. It found nothing.
Not settled: delayed responses also delay the estimate of the store's time, so an entry can seem younger than it is.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Peer links and store responses were delayed by 1.7-7 s, some runs with a pause, and entries older than 3.2 s were deleted. None of 13 runs gave a stale read or a reused revision; three were on the final code.
