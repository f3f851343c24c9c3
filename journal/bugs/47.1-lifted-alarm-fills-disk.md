# 47.1 A lifted alarm fills an almost full disk

Status: fixed, by undoing the fix of [39.5](39.5-newest-deletion-frees-no-disk.md) that had caused it. Found by an independent model's check.

**Symptom.** With 2-20 MiB free and clients that repeated puts of 1 MiB, the alarm lifted after a deletion. In 4 of 7 runs both members then ran out of space, and stayed down.

**Cause.** The deleted bytes counted as available whatever was really free. The committed puts must be replayed before any compaction.

| Attempt | Result |
|---|---|
| Count them only above half of the reserve | A disk that puts have filled ends below that, so 39.5 returned |
| Admit one put in 2 s while they count | 64 puts passed before the alarm returned, and one member closed its database |
| Then admit none until the space is really free (37d36f13) | The checker still took both members down in 3 of 4 runs with 20 MiB free. Probably, puts that are proposed under the alarm apply behind its end. |

Members of 0.4 would admit every put anyway.

**Test.** The expected failure of 39.5 shows that the alarm stays.
