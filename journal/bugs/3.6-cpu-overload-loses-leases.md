# 3.6 Leases expired far above a member's CPU capacity

Status: fixed

## Found by

The project had recorded it.

## How it showed

2,000 connections offered 1.5 million reads a second to a member with two processors, and renewed leases of 5 s expired.

## Cause

The reader of every connection was runnable, so each step of a renewal waited for a time slice of all of them. This was read from the code, not profiled.

## Fix

Two readers for each processor handle input of 1 KiB or more at a time. The others block, and TCP slows their clients. Connections with a keep-alive stream have slots of their own.

## Cost

Two channel operations for each read of 1 KiB or more. The speed was not measured.

## Test

`TestFewReadersHandleLargeInputAndRenewalsPassThem` in `internal/api/transport`.
It fails without the slots, and without the separate ones for renewals.
