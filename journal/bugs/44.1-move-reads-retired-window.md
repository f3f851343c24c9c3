# 44.1 A second move needs log stores that hold nothing

Status: fixed. Found by an independent model's check. A regression of the fix of [12.20](12.20-late-seal-after-move-back.md).

**Symptom.** A cluster had moved into log stores, replaced them and truncated them. Once they answered 500 or 403, every move failed after its whole copy.

**Cause.** The copy of the 64 positions after the previous seal did not skip retired segments.

**Fix.** It does. A late seal in a retired segment has no effect.

**Test.** `TestSecondMoveNeedsNoTruncatedLogStore` in `tests/operations`.
