# 1.15 Rejected temporary credentials are not refreshed

Status: fixed

## Found by

An independent tester (a model) of the dependencies.

## How it showed

Writes stopped for a minute or more after the source had a new token.

## Cause

The SDK's cache never reads a file again, ignores a rejection for `credential_process`, and backs off for 60-90 s if the source returns the rejected access key.

## Fix

After a rejection, the client resolves the whole credential chain again, at most once a second. It keeps the old provider if the new one has no credentials.

## Independent check

An independent tester (a model) of the fix saw in the code that `OpenParent` omitted the new credentials field, so a rejection there panicked. It now shares the field (`TestParentReportsRejectedCredentials`).

## Cost

One request a second to the source while the store rejects the token.

## Test

`TestRenewedTokenIsLoadedFromEverySource` in `internal/objectstore`.
