# 15.3 Unread `history` outputs block other users

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** Two users left the output of `history` unread. A third one's `history` and `revert --at` hung.

**Cause.** A call kept one of the two shared slots while its send waited for the caller.

**Fix.** A call whose send blocks for a second gives up the shared slot for good, and keeps its client's own. Taking the slot again could deadlock: the call holds a
reservation of response memory, for which a call in a slot may wait. Ending the call would break `history | less`.

**Cost.** Calls that have paused can exceed the shared limit, by at most one for each user and two for each operator. Their reads of the store stay paced, and only one replay runs.

**Tests.** `TestUnreadHistoryDoesNotBlockOtherUsers` in `tests/operator`. Case `boundaries/unread-history-blocks-other-users`.
