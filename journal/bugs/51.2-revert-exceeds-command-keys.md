# 51.2 `revert` exceeds `--max-command-keys`, and does not split

Status: fixed. Found by an independent model's check, on real processes. 0.4 has it too.

**How it showed.** With `--max-txn-ops 10000` and `--max-command-keys 114688`, a revert of 10,000 keys was refused, also with `--allow-split`.

**Cause.** It took `--max-txn-ops` for the keys of one transaction. The floor of `--max-command-keys` admits that many puts, but not a comparison with each. The manual made the same mistake.

**Fix.** The member reports the lower of the two limits to the command.

**Test.** `TestRevertSplitsKeysThatExceedTheCostOfOneCommand` in `tests/undo`.
