# 2.28 A request ID of 32 hexadecimal digits was sometimes refused

Status: partly fixed; no fix is possible for past timestamps, and none was tried for future ones

## Found by

An independent tester (a model) of the core.

## How it showed

With MD5 digests as request IDs, 18 of 1,000 puts were refused for a UUIDv7 timestamp in the future. Release 0.2 does the same.

## Cause

A UUID may be written without hyphens, and one digest in 64 has the version and variant of a UUIDv7.

## Fix

From feature version 4, the API appends a zero byte to such an ID unless its timestamp lies in the years 2025 to 2074, so apply treats it as any other ID.
The first fix did so at every version. An independent tester (a model) found that a member of 0.2 then refused the retry of a write that had applied.

By calculation, one digest in 11,000 still has a timestamp in those years. It is the same text as a UUIDv7 that a member of any release has applied and forgotten, or will accept on its date. To accept it as another ID could apply a write twice.
For a future timestamp, apply could record the ID permanently and look there first. That is left to try.

A second tester found that a member that has not yet applied the raise to 4 proposes the ID unescaped, and so refuses the retry of a write that applied elsewhere. Nothing applied twice. A barrier before the member reads the version is left to try.

## Cost

`tailrace log` shows the zero byte.

## Test

`TestDigestWithTheBitsOfUUIDv7IsARequestID` in `internal/api`. Its last assertion is an expected failure, and so is `TestDigestIsRetriedOnMemberThatLagsBehindTheRaise`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On real processes, 94 affected digests applied once across members and the proxy, stayed used after a restore, and the test fails without the fix; but a retry of an applied write through a member of 0.2 is now refused as if it had no effect. The argument for the rest holds only for past timestamps, about 4% of it today: at a new feature version, apply could record an ID without hyphens and with a future timestamp permanently, and look there first (not tried).
- Beside a member of 0.2, all members refuse the 94 digests alike, without effect. A member that was paused during the raise to version 4 refused 15 and 30 of 30 retries of applied writes, which the first fix did not; nothing applied twice.
