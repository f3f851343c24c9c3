# 3.15 LeaseTimeToLive reported too much after a pause

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

A member that was paused for 3 s reported 5 s where under 3 s were left, in 4 of 114 pauses.

## Cause

The estimate of the store's time took each `Date` header as that of its receipt. Responses that spanned the pause moved it back, so a renewal looked younger.

## Fix

The date of a request that took over 0.5 s is ignored if the estimate allows it for any moment of that request.

## Cost

Not measured.

## Test

`TestResponsesThatSpanAPauseDoNotMoveTheClockBack` in `internal/objectstore`.
