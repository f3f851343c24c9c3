# 37.2 A move that 0.4 began keeps the seals of an earlier one

Status: fixed for a move straight back. Found by an independent model's reading of the fix of 12.2. The test writes the objects itself.

**Symptom.** 0.4 began a move back into log stores that were never deleted, and was interrupted after its seal. This release finished the move with status 0, and members met the first move's seals.

**Cause.** A sealed move trusts the copy below the position in `move.json`, and never looked above its own seal.

**Fix.** The 64 positions in which the previous move can have left seals ([12.20](12.20-late-seal-after-move-back.md)) are compared with the source's, and must be vacant above the new seal.
Otherwise the command fails and names the keys to delete, after which it copies them again. It does not delete them itself, because a delayed DELETE could reach an activated target.

**Cost.** A second move that is repeated after its seal copies 64 entries again while writes wait.

**Limit.** The source does not know the seal positions of the moves before the previous one. Comparing the whole log would keep each repeated move down for minutes.

**Test.** `TestSealedMoveRefusesLeftoverSeals` in `tests/operations`.
