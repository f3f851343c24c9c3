# 32.1 Tools wait for a GET on a slow connection

Status: fixed. A regression of the fix of 22.4, and the rest of [30.2](30.2-replay-waits-for-slow-connection.md). Found by an independent model's check.

**Symptom.** One GET of an entry of 500 KB arrived at 9-10 KB/s, and all others were fast. `verify` took 55 s instead of 11.5 s, with the right result. A restart took 5.5 s instead of 2.7 s. A wiped member whose checkpoint ended with such an entry served after 33-35 s instead of 7.

**Cause.** `ReadEntry` in `internal/log/logstore` extended its timeout while bytes arrived, and did not hedge as a replay does.

**Fix.** `retry.Store.ReadObject` hedges such a GET 2 s after its first bytes, and whenever its age has doubled, until half has arrived. A hedge that has not overtaken after 1 s and two round trips is cancelled.
The progress reports start it, so a fast GET has no further timer or task.

A replay has the same rule, that the GET with the most bytes stays, and the same timeout. Its hedges are steps of the ordering protocol, which compares the downloads of a whole window, so they do not use this code.

**Cost.** A simulated link of 20 KB/s carries 528 KB for an entry of 500 KB. A body that takes under 4 s gets no hedge.

**Tests.** `TestReadEntryReplacesASlowConnection` and `TestReadEntryKeepsItsConnectionOnASlowLink` in `internal/log/logstore`.
