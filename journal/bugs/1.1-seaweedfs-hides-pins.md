# 1.1 The collector deletes pinned segments on SeaweedFS

Status: fixed

## Found by

Independent testers (models) of the log and of truncation.

## How it showed

A member was paused during its survey until its segment was truncated. It then read revision 8 after 10,009 had been acknowledged, and acknowledged a put that was lost.

## Cause

The collector listed the pins after `pins/<segment>`, without the slash. SeaweedFS then skips that whole directory. The loss also needed [1.4](1.4-stale-survey.md).

## Fix

The listing keeps the slash, and the self-test tries that form. The other listings pass a whole key or a slash. The simulated store now behaves like SeaweedFS in every seed.
[1.3](1.3-empty-listing-hides-pins.md) and [1.39](1.39-late-put-after-missed-pin.md) describe the second defence against a missed pin, and its limits.

## Cost

None.

## Test

`TestPinOfFirstSegmentIsFoundOnStoreWithDirectories` in `internal/log/retention`, and `TestCollectorFindsPinsOnRealStores` in `tests/faults`.
