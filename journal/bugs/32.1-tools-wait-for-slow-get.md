# 32.1 Tools wait for a GET on a slow connection

Status: open. A regression of the fix of 22.4, and the rest of [30.2](30.2-replay-waits-for-slow-connection.md). Found by an independent model's check.

**Symptom.** One GET of an entry of 500 KB arrived at 9-10 KB/s, and all others were fast. `verify` took 55 s instead of 11.5 s, with the right result. A restart took 5.5 s instead of 2.7 s. A wiped member whose checkpoint ended with such an entry served after 33-35 s instead of 7.

**Cause.** `ReadEntry` in `internal/log/logstore` extends its timeout while bytes arrive, and does not hedge as a replay does.

**Why it is open.** No fix was tried. Without the extension, these reads repeat large entries on a slow link, which is the worse bug.

**Test.** `TestReadEntryReplacesASlowConnection` in `internal/log/logstore` is expected to fail.
