# 41.1 With correct clocks, no member serves until an earlier wrong date has come

Status: fixed. A regression of 3397640f, which no release had.

## Found by

An independent model's check.

## How it showed

The store's and the host's clocks were both 48 h ahead at feature version 2. At version 4 the store's was corrected, a member restarted, and then the host's was corrected.
Release 0.4 served at once. This build logged one refused raise a second, and would have done so for 47 h.

## Cause

Apply refuses the raise to version 5 while `untrackedEnd`, below which all UUIDv7s are refused, is over 70 minutes ahead of the store's or the host's date.
A `TimeCorrection` lowers it only to the later of those dates. The one that ran while the host was still ahead therefore moved the log's date back, and left `untrackedEnd`.
The corrector watched only the log's date, so it proposed no second correction.

## Fix

After five refusals with no lead of the log's date, and with the two clocks within an hour of each other, the member proposes a correction of 1 ms with their later date.
The result is the state that release 0.4 reaches if the host's clock is corrected first. Apply is unchanged.

## The other refusals of a raise

| State | Result |
|---|---|
| The clocks agree, whatever they showed before | Raised after about 5 s |
| They differ by less than an hour | The same, but if `untrackedEnd` is within that difference of the limit, the wait lasts up to the difference |
| One clock is over 70 minutes behind `untrackedEnd`, and the other is not | **Waits** until a clock is corrected. `/readyz` says so, and 0.4 can still serve. |
| Another member has raised the version, or changed the settings | The next attempt reads them again |
| Authentication | `root` exists and keeps its role while authentication is enabled |
| An alarm, the quota, or validation | No alarm or quota refuses a `Settings` command, and no setting that is valid at one version is invalid at a later one |

The wait needs a cluster that was restored or began below version 3, since `untrackedEnd` is otherwise 0. The member cannot tell which clock is wrong, and both ways to end the wait do lasting harm:

- A correction to the earlier date forgets evicted request IDs on the word of one clock, so a retry could apply twice (I13).
- A raise without the host's date passes if the store's is the later one. But if that is wrong, version 5 refuses every UUIDv7 until that date, and no command undoes it.

## Test

`TestRaiseFollowsAnyOrderOfClockCorrections` in `internal/replica/recovery`: 6 of its 10 orders failed before the fix. `TestRaiseWaitsWhileOneClockIsFarBehind` has the wait as its expected failure.
