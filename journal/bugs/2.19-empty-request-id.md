# 2.19 With an empty request ID, a hedged write applied twice

Status: fixed

## Found by

An independent tester (a model) that checked recorded client histories.

## How it showed

Up to 7 of 1,000 puts with an empty ID applied twice, through the Go client or the proxy, with no fault.

## Cause

The client generated no ID if the metadata key was present, and members take an empty ID as none.

## Fix

The client replaces an empty ID.

## Cost

None.

## Test

`TestEmptyRequestIDIsReplaced`.
