# 11.68 A minority ends the mirror while the others are paused

Status: open. Found by an independent model's review of the documented limits.

**Symptom.** A member with a bad link to one log store names the other as the survivor, if the other members do not report within 2 s. No data is lost, and the mirror returns.

**Cause.** A paused member looks like one that was lost with its zone.

**Fix.** None. Waiting for a majority would stop a cluster that has lost half of its members with a log store, and a longer wait only moves the limit.

**Large probes.** They can delay the others' reports too. In a simulation, one of three members had bodies of 0.25-4 MiB refused, on links of 4-20 Mbit/s.
It ended the mirror in 3 of 9 cases whose links queued for 1 s, and in none of 18 with a queue of up to 250 ms.

**Tests.** `TestMinorityCannotEndMirrorWhileOthersArePaused` in `internal/log/logstore/mirror` is expected to fail.
