# 35.3 `revert` cannot skip some keys, and every resumption fails

Status: fixed. Found by an independent model's check. Release 0.4 has it too.

| Symptom | Cause | Fix |
|---|---|---|
| One key has changed since the preview, beside 120 values of 1 MiB: `response is too large`, and nothing is reverted | It read all present values in one transaction | It reads the revisions, and then only the changed values, in halves if needed |
| A split undo stops at an imported key above `--max-key-size` | The plan does not know that limit | After that refusal, the longest new key is `skip-too-large` |

**Tests.** `TestRevertSkipsChangedKeysWhoseValuesExceedOneResponse` and `TestRevertSkipsKeyAboveTheLimit` in `tests/undo`.
