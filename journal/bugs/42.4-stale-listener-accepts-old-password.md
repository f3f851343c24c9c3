# 42.4 The stale-read listener accepts a changed password

Status: fixed, by undoing its cause (f8ba996d), which was in no release. Found by an independent model's check, on real processes.

**How it showed.** With a store that takes 1.1 s, a login with the old password succeeded 3 s after the change was acknowledged.

**Cause.** The fix of [38.3](38.3-stale-stream-needs-login.md) answered a connection's repeated login with its last token if no member had answered in 1 s.

**Fix.** Members decide every login.

**Rejected.** A longer timeout, or a check of the member's local state: without the store, nothing shows that no change was acknowledged elsewhere.

**Cost.** 38.3 is open again.

**Test.** `TestStaleReadListenerRefusesChangedPasswordInAnOutage` in `tests/proxy`.
