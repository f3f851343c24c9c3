# 12.4 `move` accepts log stores inside the old prefixes

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** The new log stores were `OLD/v2`. The deletion of the old ones deleted the live log.

**Cause.** Only the target was compared, only with `--from`, and only by its URL.

**Fix.** Each new prefix is refused if a prefix above it has this cluster's identity or marker, or if a probe in it is visible through the source or one of its log stores.
`log-stores` refuses a nested store too. The command now names the old log stores, and warns of a URL that the cluster still uses.

**Tests.** `TestNewPrefixInsideOldOneIsRefused` and `TestMoveBetweenServersUnderOneURL` in `tests/operations`. Case `operator/move-accepts-log-stores-inside-source`.
