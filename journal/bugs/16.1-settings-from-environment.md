# 16.1 `tailrace settings` takes changes from the environment

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** With the proxy's `TAILRACE_CLUSTER_NAME` exported, `tailrace settings` without a flag renamed the cluster. The variables of `init` shortened the recovery window.

**Cause.** A variable counts as a given flag in every command that has a flag of that name. `revert` could likewise take `--prefix` from `history`, `--at` from `restore` and `--yes` from `move`.

**Fix.** A command that changes existing data refuses the variable of a flag that selects or confirms the change, if another command has that flag too.
Ignoring the variable was rejected, because a script that relies on it would then exit with 0 and change nothing. Commands that only fill an empty prefix keep their variables.

**Test.** `TestSharedVariablesSelectNoChange` in `cmd/tailrace` derives the shared flags, so it also fails for a new one. Case `reports/settings-from-environment`.
