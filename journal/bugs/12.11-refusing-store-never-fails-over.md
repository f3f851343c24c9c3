# 12.11 A log store that refuses some requests never fails over

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** With a full tail, a body limit, or a denial of LIST or `selftest/`, all calls failed and `status` could show a mirror.

**Cause.** Health was the result of a 25-byte PUT below `selftest/`, and a member's test had no deadline.

**Fix.** A failed request starts tests below `log/`: a GET of a vacant key, a listing, and a create-only PUT of the refused size, which is read back. The request for reports carries the size.
A store that refuses only some writes ranks between a working and a failed one, so a limit of both neither causes nor blocks a failover.
The first fix probed with a plain PUT (21.1), and ignored reads that failed with 500 (21.2) or were always throttled (21.10). A store that never answers large PUTs still takes 27 s to fail over, because only a timeout shows it.

**Tests.** `condition_test.go` in `internal/log/logstore/mirror`. Cases `mirror/full-tail-never-fails-over`, `mirror/tail-body-limit-blocks-log`, `reuse/log-store-without-list-blocks-reads` and `boundaries/denied-self-test-blocks-failover`.
