# 8.16 A planted bug no longer matched the source

Status: fixed

## Found by

CI.

## How it showed

`TestSubstitutionsMatchTheSource` and the mutation run failed for `outage-counts-toward-ttl`.

## Cause

A lease fix added a term to the expression that it replaces.

## Fix

The substitution has the new expression.

## Cost

None.

## Test

`TestSubstitutionsMatchTheSource`. The simulation catches the planted bug with seed 141.
