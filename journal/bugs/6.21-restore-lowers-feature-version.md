# 6.21 `restore` lowers the feature version

Status: fixed

## Found by

An independent tester (a model) of the operator's tools.

## How it showed

`restore --feature-version 1` accepted a backup of version 3.

## Cause

Only `settings` compared the versions.

## Fix

`restore` refuses a version below that of its source.

## Cost

None.

## Test

`TestRestoreRefusesLowerFeatureVersion` in `tests/undo`.
