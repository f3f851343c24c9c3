# 2.17 A request ID applies twice after a date jump below feature version 3

Status: open

## Found by

An independent tester (a model) of client histories; the project had suspected it.

## How it showed

At feature version 2, the clocks of the store and of a client were ahead for 11 minutes, and the client put a key under a UUIDv7. After the date was right again and the feature version raised, a retry applied again.

## Cause

Evictions are not tracked below feature version 3. The correction lowers the floor of request IDs to the right date, below IDs that were accepted and forgotten during the jump.

## Fix

None that keeps both promises was found; the options were weighed, not built. The state after such a jump is the same whether or not an ID with a given timestamp between the right date and the wrong floor was applied.
Apply must therefore refuse all those timestamps, or accept one twice. Refusing them fails every write of the Go client and the proxy for as long as the date jumped, which can be years.
Refusing only the last part of that span moves the same outage to a later day, and leaves the rest open.

A cluster that is at feature version 3 or later before the jump is not affected.

## Cost

None.

## Test

`TestIDFromDateJumpBelowFeatureVersion3AppliesOnce` in `internal/state`, an expected failure.
