# 53.2 A repeated move refuses a leftover seal without saying what to delete

Status: fixed. Found by CI, in which `TestSealedMoveRefusesLeftoverSeals` failed once. No independent check has read the fix.

**How it showed.** The command failed rightly, with `log/...22 of the target differs from that of the source`, but without the advice of [37.2](37.2-sealed-move-into-leftover-seals.md).

**Cause.** The source had entries between the decision and the seal, in the test probably late empty ones. The command met the leftover object while it copied those, before the comparison that adds the advice.

**Fix.** That copy adds it too, if the move is repeated and its seal lies in the previous move's window.

**Test.** The case "among entries that follow the decision" of that test, which gave the same message before the fix.
