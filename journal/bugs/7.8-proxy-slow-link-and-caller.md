# 7.8 A slow link or a stalled caller blocked watches through the proxy

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

At 20 Mbit/s, a revision of 10 MiB never arrived. A caller that did not read delayed another's watch by 30 s.

## Cause

Probes waited behind the response, so the stream moved and requested it from the next member, without end. Unread responses held the member's memory share, which is common to all callers of a proxy.

## Fix

A watch stream that meets a fault right after a move waits twice as long before the next one. Counting received bytes was rejected: the Go client does not own its connections, and renewals would stay on a congested link.
Once a caller has not read for 1 s, the proxy buffers up to 1 MiB for it. Beyond that it goes on reading the member's stream, and cancels each watch that gets a further event.
Once the caller reads, it creates that watch again at the revision of that event. Idle watches stay on the member, and a compaction ends only a watch that has missed events.

## Cost

The first transfers of such a revision are still abandoned. A stalled caller can delay others for about 1 s, and holds 1 MiB plus one response for each stream in the proxy. An unread `RangeStream` or `Snapshot` cannot resume, and keeps its memory.

## Test

`TestWatchStreamOutlastsResponseThatDelaysProbes`, `TestCallerThatDoesNotReadReleasesItsMemberStream`, `TestCallerWithSmallBacklogKeepsItsMemberStream`,
`TestIdleWatchOfCallerWithLargeBacklogSurvivesCompaction`, `TestStalledCallerGetsEachEventOnce`.

## Independent check

An independent tester (a model) of the fix found that a caller with 320 KiB unread lost its watches at a compaction, because the proxy closed the member's stream whatever the backlog. The buffer repairs that.
With a larger backlog, it still closed that stream, so a compaction ended the idle watches too. Canceling single watches repairs that.

A second such tester found that 100 stalled streams of small events took 886 MiB in the proxy, against 120 MiB in 0.2, because the buffer counted the encoded size of decoded responses. Each response and each event now counts 320 bytes more, and the same load takes 142 to 155 MiB.
The buffer therefore holds at most about 1,600 responses of one event. `TestBacklogLimitCountsDecodedSizeOfSmallEvents` shows it.

The original case of the slow link still failed in 5 of 10 runs. The congested member answered a probe now and then, so its next silence counted as a new fault, which reset the delay.
A fault is now new only after a longer healthy time (`TestWatchStreamOutlastsResponseThatDelaysMostProbes`).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Both original cases pass, one run each. Callers that stalled for 1 to 5 s, with fragments and future watches, missed and repeated no event under kills, pauses and compactions.
