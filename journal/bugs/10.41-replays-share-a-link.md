# 10.41 Replays that share a link may never end

Status: open. An independent check (a model) found it.

Fifteen members shared a link to the store of five times the log's rate. Seven were killed and restarted after 10 s, and none of them was ready 80-90 s later. The other eight served correctly, and two restarted members were ready in 25 s.
Five members behind one such link in the store's region did not return after a drop of its bandwidth either.

**Cause.** Each member that is behind downloads every entry itself. It drops its parent's updates once it is 1,024 positions behind or its buffer is full. N such members need more than N times the log's rate.

**Why it is open.** A [distant region](10.40-distant-region-never-catches-up.md) shares one download, because its members know that they share a link, and fall behind together.
Members near the store know neither. Restarted ones begin at different positions, and a parent keeps only 256 entries. A replay from a peer's disk, or turns between replays, would be a new protocol.

**Workaround.** Restart fewer members at once, or stop some until the others have caught up.
