# 6.53 Watches can take minutes to resume after all members restart

**Fixed.** Found in [the wipe of seven members](../lazy-restore.md#all-members) at 1x, each on its own VM.

**How it showed.** One member had not resumed its 35,700 watches after 110 s and 105,000 history reads. With 20 GB, four members never caught up in 135 s. No event was lost.

**Cause.** A member that starts has no window of recent events. Each resumed watch opened its own iterator on the index, through two slots, nearly always to find nothing.
A partial member ran each read twice, and kept the slot while it fetched a value. A stream whose round outlasted the window needed history again, which lengthened the next round.

**Fix.** All readers share [one scan of the event log](../watch-history.md). A watcher that has missed nothing takes no slot, and neither does one that waits for a value.

**Tests.** `TestIdleWatchersShareOneScanAfterRestart` and `TestWatcherThatWaitsForRemoteValueDelaysNoOther` fail without it. `TestChangeIndexAgreesWithListOfEvents` and the property tests of `api/watch` check the events.
