# 5.15 A member's long pause ended watches with `invalid auth token`

Status: fixed, for an expired token and for one whose key was also replaced

## Found by

An independent tester (a model) of the clients.

## How it showed

`clientv3` logged in on one member, and opened its watch stream on another, which was paused for longer than `--auth-token-ttl`. Seven of 20 watches ended for good. Release 0.2 does that too.

## Cause

The token had expired when the member read the stream, and `clientv3` never repeats a refused watch. The fix of 5.6 covered only a replaced key.

## Fix

For a token whose only fault is its expiry, a member ends the streams of `clientv3` with `Unavailable` for 3 s, so the client logs in again. It then refuses them, which ends the retries of a fixed token.
The first fix ended only one stream for each token. The tester still lost 3-5 of 20 watches, because a user's logins within one second share a token.
Another lost watches of clients that reached the member 5 s apart, so each connection now has its own 3 s.

If `rotate-keys` also runs during the pause, the member cannot tell the token from a forged one. It treats it in the same way, which grants nothing, but records only a digest, for at most 4,096 pairs of token and connection. Beyond that it refuses the watch at once.
On real processes, with a rotation during the pause, none of 20 watches then ended, against 7 before (one run each).

## Cost

A fixed token that has expired gets its refusal 3 s later. A member keeps such tokens for up to twice `--auth-token-ttl`.

## Test

`TestTokenExpiryBetweenLoginAndWatchCreationEndsNoWatch` and `TestEachConnectionWithExpiredTokenMayLogInForItsWatch` in `internal/api`.
`TestRecordsOfUnverifiedTokensAreBounded` checks the bound.

`TestWatchWithInvalidFixedTokenIsRefused` demanded an immediate refusal of the very request that the second test must see retried. It now demands that for other clients, and the second test demands the refusal for `clientv3` after 3 s.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Incomplete. With one user for all clients, 3 to 5 of 20 watches still end, because logins in one second share a token and only its first stream is retried. With distinct users none ends.
- On real processes, the original case passes, as do 64 watches of four kinds of client beside a paused member or proxy, and the test fails without the last commit. Still, 3-5 of 16 stock watches end with `invalid auth token` if clients that share a token regain the member 5 s apart, or if `rotate-keys` runs during the pause.
- The case of clients that reach a member 5 s apart lost no watch, in one run.
- With a rotation during the pause, none of 20 watches ended in two runs, against 7 and 5 before, and the test fails without the fix. The two changed tests are justified: `clientv3` must still be refused, 3 s later, and other clients at once.
