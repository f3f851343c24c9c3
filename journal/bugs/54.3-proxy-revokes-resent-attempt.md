# 54.3 A proxy's own attempt revokes the put of a resent one, and the lock has two holders

Status: open. It is what two fixes of [50.1](50.1-resent-attempt-shares-its-put.md) have left. Found by an independent model's check, on real processes. 0.4 has it too.

**How it showed.** A `client.Mutex` had one endpoint: a mesh before two proxies. One member was paused. Of 200 locks, 4 and 7 had two holders if the mesh retried, and 18 if it hedged, against 10 with 0.4. None had without a resend, or with two endpoints.
A second check (56.2) showed it for a `client.Mutex` on a client without `DialOptions`, which never asks a proxy for a single attempt, also with two endpoints: 19 and 45 of 200 locks beside a paused member (0.4: 18 with retries),
and 57 and 100-141 if that member was then killed (0.4: 90 with hedges).

**Cause.** With one endpoint, the client leaves the failover to the proxy. That one leaves the silent member with the list [X, Z]. The mesh cancels this call and resends X, which returns the lock.
Z's member revokes X, as for any abandoned attempt, and then withdraws Z, which deletes the key. It cannot tell that only the proxy has abandoned X, and not its caller.

| Option, none built | Cost |
|---|---|
| The proxy does not list X | A late put of X could overwrite a newer proclamation, with no resend at all. |
| The proxy never puts under X | The client's cleanup could no longer fence a late put, so a failed `Mutex` call could keep the lock ([13.4](13.4-failed-mutex-keeps-lock.md)). |
| The proxy never makes an attempt of its own for such a caller | A client with one endpoint loses its failover. |
| The proxy sends a nonce for the claim, and its attempts revoke only what that nonce has claimed | New metadata between proxies and members, and one more commit in a failover. This is the fix left to try. |

**Test.** `TestCanceledAttemptOfAProxyLeavesTheKeyOfAResentAttempt` in `internal/api` is expected to fail.
