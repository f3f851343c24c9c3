# 1.51 A congestion of the peer links does not end

Status: fixed

Seven members on links of 100 Mbit/s still failed about 70% of their writes minutes after a burst of 6 s. The log budgeted requests but not bytes,
and treated lateness as loss, so it repeated what was still queued.

The fix is [flow control](../flow-control.md). `TestLatencyRecoversAfterOverload` and the simulation's seeds with capped links cover it.
