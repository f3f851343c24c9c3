# 5.11 A revoked JWT with a constant revision becomes valid again

Status: fixed, except within the margin of 2 s

## Found by

An independent tester (a model) of the fix of 5.2.

## How it showed

A JWT had `iat` and a `revision` above the auth revision. A password change ended it, but it wrote again after 20 unrelated RoleAdd calls.

## Cause

Once the auth revision had reached the claim, `iat` was ignored.

## Fix

`iat` is now checked beside a usable `revision`, with a margin of 2 s so that a token issued just after the change works at once.

Since 0.5, a token without `iat` is refused once its user has had a password change or a deletion.

A token with a constant future `revision` still returns if its `iat` is within that margin. An issuer that follows the cluster can then sign the same bytes after the change, and that token must work. Remembering the refused tokens would miss one that its holder does not present meanwhile.

## Cost

If the issuer's clock is more than 2 s behind the store's, its tokens are refused for that long after a change, even with the right `revision`. An issuer that signs only the claims of etcd (`username`, `revision`, `exp`) must add `iat` before the upgrade. Two tests of valid tokens after a change gained that claim.

## Test

`TestRevokedJWTWithConstantRevisionStaysRevoked` in `internal/api`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only.
