# 2.28 A request ID of 32 hexadecimal digits was sometimes refused

Status: fixed from feature version 4 for timestamps outside 2025 to 2074, also on a lagging member; an attempt for future timestamps in those years failed; no fix is possible for past ones; an attempt below version 4 failed

Since 0.4, [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. The tests below that did so are deleted.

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

For a future timestamp, an attempt recorded the ID permanently at apply and looked there first. The digest then applied once, but two other writes applied twice, which apply once without it:
a UUIDv7 that was 11 minutes ahead and was retried with hyphens 2 minutes later, and one without hyphens that had applied during a date jump below feature version 3 and was retried right after the correction.
A lookup for every UUIDv7 would prevent the first. The second leaves the same state as an unused digest. The attempt was undone.

A second tester found that a member that has not yet applied the raise to 4 proposed the ID unescaped, and so refused the retry of a write that applied elsewhere. Nothing applied twice. Below version 4, a member now takes a barrier for such an ID before it reads the version.

## Cost

`tailrace log` shows the zero byte. Below feature version 4, the refusal of one digest in 64 takes a barrier longer.

## Test

`TestDigestWithTheBitsOfUUIDv7IsARequestID` in `internal/api`. Its last assertion is an expected failure, and so is `TestDigestWithFutureTimestampIsARequestID`.
`TestDigestIsRetriedOnMemberThatLagsBehindTheRaise` covers a put, a grant, a Lock and a change of roles.

On real processes, a member that was paused during the raise repeated 30 of 30 responses (two runs), and 29 before the fix (one run).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- On real processes, 94 affected digests applied once across members and the proxy, stayed used after a restore, and the test fails without the fix; but a retry of an applied write through a member of 0.2 is now refused as if it had no effect. The argument for the rest holds only for past timestamps, about 4% of it today: at a new feature version, apply could record an ID without hyphens and with a future timestamp permanently, and look there first (not tried).
- Beside a member of 0.2, all members refuse the 94 digests alike, without effect. A member that was paused during the raise to version 4 refused 15 and 30 of 30 retries of applied writes, which the first fix did not; nothing applied twice.
- A member that was paused during the raise repeated 30 of 30 responses. Under load across a raise, 2,007 digests applied once and no retry of an acknowledged write was refused; in a store outage the barrier timed out after 7 s.
