# 2.6 A write was acknowledged and not applied

Status: fixed

## Found by

An independent tester (a model) of the state machine; the project had recorded the password.

## How it showed

A second password under one request ID was acknowledged, and the first stayed. Two IDs of 38 bytes around the same UUIDv7 counted as one.

## Cause

The fingerprint of a request leaves out the password hash, whose salt differs between attempts. The UUID parser takes any first and last of 38 bytes for braces.

## Fix

Both are closed in the API, at every feature version. When apply repeats a stored response, the member compares the request's password with the user's, and answers `AlreadyExists` if they differ.
A digest of the password in the fingerprint was rejected: it would be stored, and is far cheaper to search than bcrypt.

The ambiguous ID is refused. Mapping it to another key would let a retry on a member of 0.2 apply twice.

## Cost

One more password hash for a repeated request. A true retry after a later change of the password gets `AlreadyExists` instead of its first response.

## Test

`TestOtherPasswordUnderOneRequestIDIsNotAcknowledged` and `TestRequestIDThatApplyWouldTakeForAnotherIsRefused` in `internal/api`.
