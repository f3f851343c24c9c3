# 1.53 Keep-alive channels close on very slow links

Status: fixed

With three of five uplinks at 3 Mbit/s under bulk writes, 19 of 140 stock sessions with a TTL of 10 s ended. With values of 1.4 MB on 30 Mbit/s, up to 28 did.
The test bed hid them, because it renewed again.

## Cause

Renewals bypass the window, but not the queue in the network, and that queue was refilled every few seconds:

- A ping waits in the same queue as a mark, so a member sent for 1.3 s before it saw any delay.
- One second after a queue had drained, all redundancy returned. The slow members raced, and uploaded everyone's batches.
- A stall of 1 s ended the keep-alive streams, although every member had it. That discarded the renewals in flight.

## Fix and test

[Flow control](../flow-control.md#second-round) lists the changes. `testbed congestion` now counts a closed channel as a lost session:

```sh
testbed congestion --cluster-size 5 --link-mbps 80 --log-rate 1MB --triggers uplink-drop --drop-factor 27 --trigger-duration 24s
```

`TestHeardPeerThatAnswersNoPingShowsQueueBriefly` and `TestRepeatedSaturationLastsLonger` cover the first two causes. No test in CI has real sessions on such links.
