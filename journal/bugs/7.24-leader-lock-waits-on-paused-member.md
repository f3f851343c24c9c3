# 7.24 The Go client's Lock with `hasleader` stayed open through an outage

Status: fixed

## Found by

An independent tester (a model) of the API, as a lead.

## How it showed

With fake members, the call did not end in an outage of the store while other members were paused.

## Cause

After `no leader`, the client repeated the call on another member. On a paused one it stayed, because no member was healthy.

## Fix

A Lock or Campaign with `hasleader` is repeated only if another member answers a default read, as a watch is.

A call that already waits on the paused member gets no error from it, and moves only to a healthy member, as documented.

## Cost

One default read on other members after each such refusal.

## Test

`TestLeaderLockEndsInOutageBesidePausedMembers` in `client`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Of 18 waiting Locks with `hasleader`, 6 ended with `no leader` while one member lacked the store and the others were paused, and the rest afterwards. With the others running, all 18 acquired the lock.
