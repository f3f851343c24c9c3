# 16.3 A broken store passes the self-test by chance

Status: fixed. Found by an independent model's check of 0.4, which left no case.

**Symptom.** A store that breaks its contract passed the self-test. Writes were then acknowledged, and no checkpoint verified.

**Cause.** The samples were too small, and two properties had none.

| Probe | Before | Now |
|---|---|---|
| Order of a listing | 3 keys: a random order passes once in 6 | 10 keys: once in 3.6 million |
| A read after a PUT | 1 read of each of 2 objects | 9 reads of each |
| The bytes that a read returns | Not compared | Compared |
| A read at an offset, which downloads need | Not sent | Sent and compared |
| Rounds before a store takes a cluster | 1 | 1, and then 23 small ones, three at a time: a flaw in one of 10 PUTs passes under 1% of the tests |

Only the first round has concurrent PUTs of one key; `check-store` has many. With races in all 24, SeaweedFS took 30 s and kept 30-39 test objects, because it delays each loser by 2 s and the PUTs that timed out arrived after the deletion.
Full rounds, eight at a time, also made the preview of `move` wait for many timeouts in the fault tests.

A start still runs one round, in the same four round trips. Each PUT may have an unknown outcome that costs a timeout, so more rounds would delay many starts.
No finite test excludes a rare flaw, which is why members keep checking the store.

**Tests.** `TestSelfTestDoesNotPassByChance` and `TestCreationRefusesAStoreThatSeldomOverwrites`.
