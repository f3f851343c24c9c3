# 10.1 An oversized write on a follower fails its other writes

**Fixed.** Ten members run on the development store at 20-80 ms, which then gets a body limit of 1 MiB. Each member takes a put of 100 bytes every 20 ms, and in turn one of 1.1 MB.

Seven members refuse the large put within 0.3 s, with the cause. On the other three, in 2 of 2 runs, it times out after 7 s, and the small puts on that member time out or get `too many requests` for at least 4 s. Nothing is lost.

Three is the number of followers, and the code explains it: `dropIfOversized` reports only a member's own batches. The core drops the batch that it has adopted, and the follower, which sends no claim, keeps it in its window.

The Go client and the proxy repeat the put on other members, because `Internal` is an unknown outcome, and then report `request timed out` without the cause.

**Fix.** A member that drops a follower's batch sends its followers the limit, and each does the same for its own. They then drop the batch and refuse its write with the cause. A member of 0.4 neither sends nor reads the message, and behaves as before.

**Test.** `TestOversizedWriteOnFollowerFailsAlone` in `internal/log`, with one and with several levels of followers. The case was not run again on real processes.
