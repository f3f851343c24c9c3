# 6.47 The source bucket becomes full while `move` seals it

**Open.** `move` creates a window of 64 seals at once, and waits for all. If the source's quota takes `move.json` and only some of them, the command retries the rest without end.
Members have stopped at the lowest seal, so they neither serve nor free space. A bucket that is already full is refused before the seal. An independent check reproduced it in two of two runs.

Only the lowest seal matters, so the command could ignore `ErrFull` above a contiguous run that ends in a seal. A vacancy below the lowest seal would still need space, for which it could delete `reserve/`.
The trigger needs a bucket within about 6 KB of its quota, and raising the quota ends it.
