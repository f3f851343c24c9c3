# 6.26 A raise of the feature version misses a member that serves through its peers

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

An old member had lacked the store for 105 s. The raise succeeded through a member without a link to it.

## Cause

The check saw only live records and its own links to members of 0.1.2. It missed a member of 0.2 even with a link.

## Fix

A member with an outdated record also counts while its peer port accepts connections. One that the checking member cannot reach, or whose record was deleted after an hour, is still missed.

## Cost

A raise can take 2 s longer.

## Test

`TestFeatureVersionNeedsRunningMemberWithoutLiveRecord` in `tests/identity`.
