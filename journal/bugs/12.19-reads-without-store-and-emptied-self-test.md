# 12.19 Default reads without `--store`, and a log store emptied during a self-test

Status: fixed. Found by an independent model's check of 0.4.

| | Reads without `--store` | Emptied during a self-test |
|---|---|---|
| Symptom | 212 default reads succeeded 3-8 s into an outage of `--store` | The member stopped, and blamed the store's create-only PUTs |
| Cause | Only an entry waited for the identity check. A 404 from the log stores did not. | The test's object was deleted between its two PUTs |
| Fix | In a separate log a 404 needs a check from the last 1.5 s too | An overwrite counts only if the bucket has the same marker before and after it |
| Cost | An idle member reads `cluster.json` once a second | One GET for each bucket and test |
| Test, in `internal/log` | `TestMirroredLogServesNoDefaultReadWithoutItsOwnPrefix` | `TestLogStoreThatIsEmptiedDuringASelfTestStopsNoMember` |
| Case | `mirror/reads-without-store` | `mirror/emptied-during-self-test` |

A deletion that removes the test's object before the marker can still stop a member, which then starts again. The manual says to delete the marker first.
