# 35.5 `history --store` omits revisions in the middle of its list

Status: fixed. Found by an independent model's check. Release 0.4 has it too.

**Symptom.** With a recovery window of 15 s and a reader that waited 40 s, the list jumped from revision 4,129 to 9,128, with a warning and status 0.

**Cause.** A replay that the window overtook started again at the window's new start, also after it had printed changes.

**Fix.** After the first change that is an error, as it is in a member's listing.

**Test.** `TestHistoryFailsIfTheWindowOvertakesIt` in `internal/ops/replay`.
