# 5.3 Remote clients and proxy callers had access after `auth disable`

Status: fixed; for keep-alive streams on a lagging member, from feature version 4

## Found by

Independent testers (models) of access control and of the clients. The project had recorded the proxy's window of 2 s.

## How it showed

After `auth disable`, a remote watch kept delivering, and a remote user wrote outside its permissions through a lagging member. Anonymous callers passed a proxy with `--cert` for 2 s, on open streams, and throughout an outage of the store.

## Cause

The member checked that authentication is enabled once for each call, on its own state. The proxy polled for it.

## Fix

The identity carries `RequiresAuth`, which every permission check repeats, as for the token key in 5.1. A proxy with `--cert` asks for the same with the metadata `tailrace-require-auth`. It still polls, for members before release 0.3.

## Cost

As for 5.1.

## Test

`TestLaggingMemberRefusesRevokedCredentials` and `TestRevocationEndsOpenStreams` in `internal/api`. `TestCallersNeverGetRightsOfCertificate` in `tests/proxy` no longer waits for the refusal, and checks an open stream.
