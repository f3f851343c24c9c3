# 16.6 Old watch streams never move to a returned member

Status: fixed. Found by an independent model's check of 0.4.

**Cause.** A stream stays if its watches would resume at a revision that is over 3 minutes old. Only progress that the caller saw renewed that age, although the hidden progress moves the positions too.

**Fix.** Any progress renews it, if every watch has a position.

**Test.** `TestOldStreamMovesIfAllItsWatchesHavePositions` in `client`. Case `connectors/old-watch-streams-never-move`.
