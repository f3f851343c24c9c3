# 5.11 A revoked JWT with a constant revision becomes valid again

Status: partly fixed; no fix is possible for the rest

## Found by

An independent tester (a model) of the fix of 5.2.

## How it showed

A JWT had `iat` and a `revision` above the auth revision. A password change ended it, but it wrote again after 20 unrelated RoleAdd calls.

## Cause

Once the auth revision had reached the claim, `iat` was ignored.

## Fix

`iat` is now checked beside a usable `revision`, with a margin of 2 s so that a token issued just after the change works at once.

Still open: such a token returns if it has no `iat`, or one within that margin. An issuer that follows the cluster can then sign the same bytes after the change, and that token must work. Remembering the refused tokens would miss one that its holder does not present meanwhile.

## Cost

If the issuer's clock is more than 2 s behind the store's, its tokens are refused for that long after a change, even with the right `revision`.

## Test

`TestRevokedJWTWithConstantRevisionStaysRevoked` in `internal/api`. Its token without `iat` is an expected failure.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only.
