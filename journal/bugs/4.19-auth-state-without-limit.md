# 4.19 Users, roles and permissions had no limit

Status: fixed

## Found by

A developer (a model) that listed what grows with requests.

## How it showed

Every member keeps them in memory, and accepted any number, each with a name or key of over 1 MiB. No crash was produced.

## Cause

No quota counted them.

## Fix

The auth state keeps an estimate of its memory. The receiving member refuses additions once that reaches half of its memory for responses, at every feature version. A retry still gets its first response.
Concurrent additions can overshoot the limit, and members with a larger budget or of release 0.2 accept more.

## Cost

Two lookups for each change.

## Test

`TestAuthStateIsLimited` in `internal/api`, `TestEstimatedBytesFollowChangesAndSurviveDecoding` in `internal/state/auth`.

## Independent check

An independent tester (a model) of the fix could not reduce a permission from READWRITE to READ at the limit. A grant on an existing range now passes. `TestAuthStateIsLimited` shows it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The limit held at versions 3 and 4 and after a wipe, and a retry, a password change and a deletion passed. Reducing a permission was refused at the limit, and passed at ddd313e.
- The earlier tester's case at the auth limit passed, with its restore.
