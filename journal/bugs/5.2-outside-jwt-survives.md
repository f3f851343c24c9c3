# 5.2 An outside JWT outlived its password and its user

Status: fixed for changes from feature version 4, unless both clocks are behind; the lockout is fixed from version 5

Since 0.4, [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. The tests below that did so are deleted.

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

From feature version 4, a deletion stores a digest of the name, and adding that name again counts as a password change. So a token with neither claim stays invalid. After 65,536 digests, every name counts as deleted.
`iat` is not exact: it allows 2 s before a user's first creation, and depends on the issuer's clock.

## Cost

A user's record and a backup have a date from feature version 4, and each deleted name keeps an 8-byte digest and a date. A token with only `iat` that is issued within 2 s after a password change may be refused.

## Test

`TestOutsideTokenMustFollowItsUsersCredentials`, `TestLaggingMemberRefusesRevokedCredentials` and `TestRevocationEndsOpenStreams` in `internal/api`, and `TestUserDeletionOutlastsRestartAndRestore` in `internal/state/auth`.
`TestPasswordChangeAtFeatureVersion3EndsJWTWithoutRevision` is expected to fail.

## Independent check

An independent tester (a model) of the fix found two regressions, and the gap [5.11](5.11-revoked-jwt-returns.md):

- A member that lagged behind a password change bound a new JWT to the old password, so apply refused it. Writes and renewals now authorize such a caller again, and repeat the refused command (`TestLaggingMemberAcceptsJWTIssuedAfterPasswordChange`).
- A password change while the store's date was an hour ahead locked out new JWTs after the date was right again. That is still open.

The attempt to fix the lockout let a time correction lower later credential dates to its own. An independent tester (a model) of that change set the store's date back for 15 s and restarted a member, and a revoked JWT wrote again.
A correction cannot tell a date that was ahead from one that is behind now, so the change was undone. A name's credential date now never decreases, also at a further password change, or a deletion and addition
(`TestRevokedJWTStaysRevokedWhenDateMovesBack`).

Two expected failures show what stays open: `TestTimeCorrectionAdmitsNewJWT` for the lockout, and `TestPasswordChangeWithDateBehindEndsJWT` for a change that gets too low a date to revoke a token.

## Second fix

A change of access now carries its proposer's clock (`Annotations.HostDate`), if that agreed with the store's date until the date jumped. A host clock that was always wrong, has stepped or has drifted is not sent.

- If the log's date is more than 4 s behind it, the proposer's clock dates the change.
- If the log's date is more than 60 s ahead, both are stored and the later counts, because the host may have been suspended. A correction lowers it, but never below the proposer's clock. Unlike in the failed attempt, a revoked token returns only if both clocks were behind.

From feature version 4, a correction visits all users in memory. `TestPasswordChangeEndsJWTAfterDateJumpsBack`, `TestCorrectionOfADateJumpAdmitsOnlyNewJWTs` and `TestDisputedCredentialDateOutlastsRestarts` test it.

### Independent check

An independent tester (a model) suspected that a backup from during a jump keeps the later date for good, because the restored cluster's log needs no correction. `TestRestoreOfBackupFromADateJumpAdmitsOnlyNewJWTs` confirmed the lockout.
A restore now lowers that date to its store's. The proposer's clock remains the lower bound.

## The rest

- A member that started after the jump sees the same as one whose own clock is wrong beside a right store. Trusting its clock would move the same two faults to that case. Differences within the margins look like the error of an estimate, or the wait of a command.
- Below feature version 4, the frozen record has no date, and is the same for a user that was added with its present password and one whose password was changed. The first user's token must work.

## Final fix

A change takes the later of the log's date and its proposer's clock, whether or not they ever agreed. At version 4, apply still ignores a clock that is under 4 s later.
From version 5, two clocks that agree afterwards end a lockout. `TestPasswordChangeWithDateBehindEndsJWT`, `TestTimeCorrectionAdmitsNewJWT` and `TestOneWrongClockNeitherKeepsARevokedTokenNorLocksOutNewOnes` pass.
The sections above describe the code before it. [A date only refuses](../age-clock.md) has the design and its cost.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Both original cases pass. After a password change with the store's date an hour ahead or behind, running, restarted and wiped members refused the old JWT and accepted a new one; the earlier build failed in both directions.
- Credentials changed while the store's date was an hour ahead or behind, and a file, the bucket and a data directory of that time were restored. New JWTs worked and revoked ones did not; before the fix, new ones were refused after the jump ahead.
