# 14.5 Replacing one member under NOSPACE makes all members unready

## Found by

An independent check by a model, on unchanged programs.

## How it showed

One of three members got a larger, empty disk under the alarm. All three failed `/readyz` for 45 s (`wipes/standby-beside-short-disks`).

## Cause

The new member lifted the alarm while it was on standby, which made the short members unready. It stayed on standby, because it counted them as able to serve.

## Fix

A standby does not change the alarm, and its space does not count for the others. A short member does not count as whole, so the new one serves at once. The longest time without a ready member was 0.2 s.

## Test

`TestPartialMemberIsNeededOnlyWithoutEnoughWholeMembers` and `TestSpaceOfStandbyDoesNotPreventTheAlarm` in `internal/member`.
