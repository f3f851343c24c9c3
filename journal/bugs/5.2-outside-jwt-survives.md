# 5.2 An outside JWT outlived its password and its user

Status: fixed; for tokens without a usable `revision` claim, from feature version 4

## Found by

The project had recorded the password change as a limit. An independent tester (a model) of access control found the deletion.

## How it showed

An outside JWT kept all access after a password change. After its user's deletion it still granted, listed and revoked leases, as did a client certificate.

## Cause

A JWT had the identity of a certificate, without a password revision, and the lease calls accepted such an identity without a user.

## Fix

A JWT needs an existing user, and gets that user's present password revision, so apply and open streams notice the next change. Its `revision` or `iat` must follow the last change.
From feature version 4 a user's record has the date of that change, and whether the password was ever changed. Lease calls refuse a certificate without a user; MemberList, Status and the alarm list still accept it, for proxies and health checks.
`rotate-keys` says that it cannot replace an outside key.

A token with neither claim works again once its user is deleted and added: nothing tells it from a new one. Nor is `iat` exact: it allows 2 s before a user's creation, and depends on the issuer's clock.

## Cost

A user's record and a backup have a date from feature version 4. A token with only `iat` that is issued within 2 s after a password change may be refused.

## Test

`TestOutsideTokenMustFollowItsUsersCredentials`, `TestLaggingMemberRefusesRevokedCredentials` and `TestRevocationEndsOpenStreams` in `internal/api`.
