# 37.3 `log-stores` and `init --allow-existing` do not say what a `move.json` means

Status: fixed. Found by an independent model's reading. Both exit statuses were right, and stay.

| Command | Before | Now |
|---|---|---|
| `log-stores` after a move that was given up between its decision and its seal | It advised only waiting for the move | It also says when `move.json` may be deleted, as `move` does. It must refuse, because a paused command could still seal. |
| `init --allow-existing` on a sealed prefix | `already exists` | It also names the target. Members follow the seal, and a failure would block the chart's sync. |

**Test.** `TestCommandsNameTheStateOfAMove` in `tests/operations`.
