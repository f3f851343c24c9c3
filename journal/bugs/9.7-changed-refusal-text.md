# 9.7 No test notices most changes of a stored refusal

Status: fixed

## Found by

The project had recorded the hazard, and a fixer (a model) ran it.

## How it showed

With other texts for the limit on alarms and the limit on examined keys, all of `tests/compatibility` passed.

## Cause

Apply stores the text of a refusal under its request ID, and charges its length. The random requests of the mixed-release tests reach only the common refusals.

## Fix

One test requires each expression with which release 0.2 creates such a status in `internal/state`. Another pins the 31 texts from etcd's module. None has changed since 0.2.
The first compares source code, so it does not see another value of an argument, or a request that gets another of the existing refusals.

## Cost

Renaming an argument of such an expression needs the same change in `tests/compatibility/refusals.txt`.

## Test

`TestReleasedRefusalTextsAreUnchanged`, which fails for both changes, and `TestRefusalTextsFromEtcdAreUnchanged`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Only the journal entry was read.
