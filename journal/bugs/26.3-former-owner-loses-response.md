# 26.3 A former owner's `Lock` that loses its response keeps a new key

Status: fixed. Found by an independent model's check of the fix of [24.3](24.3-former-owner-keeps-new-key.md).

**Cause.** Without the response, the candidate still counted as the owner, and so started no cleanup.

**Fix.** An owner's call with an unknown outcome starts one that spares the old create revision.

**Test.** `TestLostResponseOfAnOwnersLockRemovesOnlyANewKey` in `tests/locks`.
