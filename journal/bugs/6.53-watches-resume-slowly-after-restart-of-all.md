# 6.53 Watches can take minutes to resume after all members restart

**Open.** After a wipe of seven members at 1x, each on its own VM, six had resumed their 35,700 watches within 20 s, with 24,000 history reads each.
The seventh had not finished after 110 s and 105,000 reads, and its clients' events were up to 136 s late. On one saturated machine, two thirds of all streams were still behind after 2 minutes.
No event was lost, and the other calls went on. [The runs](../lazy-restore.md#all-members) have the figures.

## Evidence

- A member that starts has no window of recent events, so each resuming watch reads history. Two such reads run at once on 8 cores.
- 544 of that member's 572 streams waited for one of those slots. It completed 650 reads a second, so each took 3 ms. The samples show scans of the index for a prefix.
- That VM used 4.2 cores for the same share of the load as another's 2.8. In an earlier attempt, it had 1,500 streams and made 5,000 history reads a second without catching up.
- A partial member runs each read twice, first to start its fetches.

*Inferred:* the window holds about 7 s of 1x. Once a stream's round waits longer than that, its watchers that had caught up need history again, which lengthens the next round.

## Not tried

- More slots while processors are idle. That member used about half of its 8 cores.
- Keeping the events of the replay's last seconds as the first window.
- Skipping the second run of a read whose first needed no remote value.
- A restart of all members without a wipe.
