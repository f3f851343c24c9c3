# 7.13 Two library members shared a directory, and Run failed at its deadline

Status: fixed

## Found by

An independent tester (a model) of the library.

## How it showed

A second member started on a running one's directory under another path. `Run` returned `context deadline exceeded`.

## Cause

A file lock excludes only other processes, and Pebble's own check compares paths as text. Only a cancellation counted as a request to stop.

## Fix

The library reserves each directory by its file identity while the member runs. `Run` turns the end of its context into a cancellation.

## Cost

None.

## Test

`TestSecondPathToDataDirectoryIsRefused`, `TestRunReturnsNilAtDeadline`.
