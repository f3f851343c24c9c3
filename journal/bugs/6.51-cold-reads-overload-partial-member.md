# 6.51 Cold reads overload a partial member, which then refuses writes

**Open.** Reads beyond the budget of ranged GETs should fail alone. But one member with 50 million keys also refused and timed out writes for about 35 s after its first answer,
and so did seven partial members with 20 GB at 1x. Each is one run on a busy machine, and no answer was wrong.

Admission waited for apply. The cause is unknown: the candidates are the preload of the head cache, the CPU time of ranged GETs, and apply's own fetches.
[The runs](../many-keys.md#a-wipe) have the figures. Next, profile that period on an idle machine.
