# 16.8 A raise that takes no effect stops older members

Status: fixed for every raise above version 5. Found by an independent model's check of 0.4.

**Symptom.** A raise to feature version 5 expired in the log, so the cluster stayed at 4. A member of 0.3 still exited at that entry.

**Cause.** Decoding refused the unknown version, before apply could skip the batch. The same held for a raise that apply refuses: for its delay, its sender's permissions or a concurrent change of the settings.

**Fix.** The fields of all versions above 5 go into one string, which this release skips. Apply stops the member only where the raise would take effect, or would be recorded under a request ID.
Stored settings of an unknown version are refused as before. Skipping only expired batches would have left the refusals.

Released builds cannot be changed: 0.3 still exits at any raise to 5, and 0.4 at any raise to 6. So `reuse/expired-raise-ends-rollback`, which runs 0.3, cannot pass.

**Tests.** `TestRaiseThatTakesNoEffectStopsNoOlderBuild` and `TestRaiseThatTakesEffectStopsAnOlderBuild` in `internal/state`.
`TestDecodeRefusesUnknownVersions` now requires the refusal of stored settings, where it required that of a command.
