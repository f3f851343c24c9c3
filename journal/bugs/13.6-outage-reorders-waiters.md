# 13.6 An outage of the store reordered waiting Lock calls

Status: fixed. Found by an independent model's check of release 0.4.

**How it showed.** Lock calls that waited through the proxy lost their turn in an outage of 5 s, although no member failed (`connectors/outage-reorders-waiters`).

**Cause.** Members notice an outage at slightly different times. The client saw its member unready beside a ready one, and moved the calls. The old member's withdrawal and the new member's put then both waited for the store, and a withdrawal that came first deleted the key.

**Fix.** A Lock or Campaign leaves a member that still answers only once that has been unhealthy beside a ready one for 1.5 s. Time in which no member is ready starts that delay again. The case then passed its 15 outages.

Keeping the old attempt open until the new one has put the key would cover any move. It was not built: the old attempt could return the lock to a caller that no longer reads its response.

**Cost.** A waiting call leaves a lagging or unready member 1.5 s later. A silent one is left as before.

**Test.** `TestLockStaysThroughAnOutageThatItsMemberNoticesFirstAndLast` in `client`.
