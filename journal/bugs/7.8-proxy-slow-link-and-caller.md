# A slow link or a stalled caller blocked watches through the proxy

Status: fixed

## Found by

An independent tester (a model) of the Go client and the proxy.

## How it showed

At 20 Mbit/s, a revision of 10 MiB never arrived. A caller that did not read delayed another's watch by 30 s.

## Cause

Probes waited behind the response, so the stream moved and requested it from the next member, without end. Unread responses held the member's memory share, which is common to all callers of a proxy.

## Fix

A watch stream that meets a fault right after a move waits twice as long before the next one. Counting received bytes was rejected: the Go client does not own its connections, and renewals would stay on a congested link.
The proxy closes the member's stream of a caller that has not read for 1 s, and resumes it later.

## Cost

The first transfers of such a revision are still abandoned. A stalled caller can delay others for about 1 s. An unread `RangeStream` or `Snapshot` cannot resume, and keeps its memory.

## Test

`TestWatchStreamOutlastsResponseThatDelaysProbes`, `TestCallerThatDoesNotReadReleasesItsMemberStream`.
