# 12.18 Commands exit with 0 without the data

Status: fixed. Found by an independent model's check of 0.4.

| Symptom | Cause | Fix |
|---|---|---|
| `verify` passed with emptied log stores. `log` and `history --store` printed nothing. | A source without its log stores has an empty log, and only warned | They fail, and name the loss or the outage |
| `log-stores` changed a sealed prefix | It never read `move.json` | It is refused once a move is decided, which it checks again after its change, and if the log is lost |
| One prefix under `s3://` and `gs://` counted as a mirror | Only URLs were compared | A probe in each prefix must be invisible through the others, and the tail's through the head's bucket |

Credentials that are limited to the head's prefix cannot show that two different prefixes share a bucket under two names.

**Tests.** `TestCommandsFailWithoutLogStores`, `TestMoveThereAndBack` and `TestTwoURLsOfOneBucketAreNoMirror` in `tests/operations`.
Cases `operator/verify-passes-without-log-stores`, `reuse/log-is-empty-in-outage`, `reuse/log-stores-accepts-sealed-prefix` and `reuse/aliased-log-stores-count-as-mirror`.
