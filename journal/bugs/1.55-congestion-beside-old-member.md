# 1.55 Congestion lasts while a member of 0.3 runs

**Ended.** No member serves below feature version 5 any more ([decision](../old-versions.md#ending-version-4)).

A member of 0.3 has no window, and repeats what is late. With one among five, writes failed for 30 s or more after a burst of 10 s in both runs, against 1 s without it. The newer members cannot limit what it sends.
