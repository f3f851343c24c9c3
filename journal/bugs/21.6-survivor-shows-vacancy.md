# 21.6 An incomplete survivor ends the log early

Status: fixed. Found by an independent model's check of the first fixes for 0.5.

**Symptom.** The tail lost its newest 20 entries, the head had an outage, and the members were replaced. A default read and `restore` lacked 20 of 50 acknowledged keys. Release 0.4 also accepted writes there.

**Cause.** A survivor's 404 was a vacancy, even at a position that was committed before the failover.

**Fix.** Below the register's committed position, a claim is refused and a read tries the other bucket. Unless the position may have been truncated, a member takes a failure of that for an unreadable entry. Commands have the register as a witness of a gap.
A register of 0.4, or of a process that has applied nothing, has no such position.

**Tests.** `TestSurvivorThatLostEntriesHasNoVacancy` in `internal/log/logstore/mirror`.
