package state

import "github.com/nilvane/tailrace/internal/state/command"

// rules names each difference between the feature versions of apply.
//
// It is a function of the feature version alone, and a rule that holds at one version holds at all later ones.
// A released rule never changes, because old logs replay under it. To change a result, a metered cost or a stored
// error text, add a rule at the newest version. A conversion of stored data also needs a row in migrations.
type rules struct {
	// defersRangeDeletions writes a range tombstone for a large DeleteRange.
	defersRangeDeletions bool

	// metersWork bounds the work of each command and entry.
	metersWork bool
	// defersAllDeletions also covers revocations and deletions with prev_kv, and bounds the backlog.
	defersAllDeletions bool
	// limitsKeySize refuses a new key or user name above WorkLimits.KeyBytes.
	limitsKeySize bool
	// limitsChurn refuses the writers of most history when the quota is short.
	limitsChurn bool
	// storesResponseOutlines keeps the outline of a large response, so that a retry reads it from history.
	storesResponseOutlines bool
	// boundsResponseBuckets limits the buckets of request IDs that an entry loads.
	boundsResponseBuckets bool
	// tracksEvictions records the spans of evicted request IDs, and evicts in steps.
	tracksEvictions bool
	// appliesTimeCorrections lets a TimeCorrection move the date back, until the age clock starts.
	appliesTimeCorrections bool
	// splitsAuthRecords stores each user and role as a record.
	splitsAuthRecords bool
	// storesRenewalDate adds a date to each lease record.
	storesRenewalDate bool
	// startsLeaseCohorts writes one record for a tick, instead of each lease that it starts.
	startsLeaseCohorts bool

	// authorizesEveryCommand checks the user of each client command, and the root role for settings.
	authorizesEveryCommand bool
	// datesCredentials stores the date of each change of a user or password.
	datesCredentials bool
	// exemptsRetries answers a recorded request ID despite lowered limits, or other keys on its lease.
	exemptsRetries bool
	// repeatsGrantWithoutRenewal leaves the renewal for a retried grant to its proposer.
	repeatsGrantWithoutRenewal bool
	// recordsRefusals stores the refusal of a request ID, also one for lack of space.
	recordsRefusals bool
	// chargesRecords bounds leases, permanent request IDs and stored responses by the quota.
	chargesRecords bool
	// keepsRetryHolds keeps the history of stored responses during a NOSPACE alarm.
	keepsRetryHolds bool
	// keepsLeasesInKeysOnly returns each key's lease from a keys-only Range in a write.
	keepsLeasesInKeysOnly bool
	// replacesCounterexamples lets a later put stand in for the counterexample of a CompareProof.
	replacesCounterexamples bool
	// prioritizesDeletions keeps revocations, expiries and small range deletions from waiting for costly commands.
	prioritizesDeletions bool
	// datesLeasesByEntry dates a renewal, and the start of restored leases, by the entry's own timestamp.
	datesLeasesByEntry bool
	// attributesChurnToHosts counts the churn of anonymous clients by address.
	attributesChurnToHosts bool
	// countsPlannedPuts counts a transaction's earlier puts toward a prefix quota.
	countsPlannedPuts bool
	// marksRecentHistory dates history before the compaction, and marks it early under a quota.
	marksRecentHistory bool
	// discountsDateReturns keeps a jump that undoes a TimeCorrection from aging data.
	discountsDateReturns bool

	// usesAgeClock ages data by logged monotonic time. The clock starts with the next entry: see hasAgeClock.
	usesAgeClock bool
	// recordsLockCreators stores the user, address and date of a lock's key in its attachment.
	recordsLockCreators bool
}

func newRules(settings *command.Settings) (r rules) {
	if settings.FeatureVersion >= command.FeatureDeferredDeletion {
		r.defersRangeDeletions = true
	}
	if settings.FeatureVersion >= command.FeatureBoundedApply {
		r.metersWork = true
		r.defersAllDeletions = true
		r.limitsKeySize = true
		r.limitsChurn = true
		r.storesResponseOutlines = true
		r.boundsResponseBuckets = true
		r.tracksEvictions = true
		r.appliesTimeCorrections = true
		r.splitsAuthRecords = true
		r.storesRenewalDate = true
		r.startsLeaseCohorts = true
	}
	if settings.FeatureVersion >= command.FeatureStrictApply {
		r.authorizesEveryCommand = true
		r.datesCredentials = true
		r.exemptsRetries = true
		r.repeatsGrantWithoutRenewal = true
		r.recordsRefusals = true
		r.chargesRecords = true
		r.keepsRetryHolds = true
		r.keepsLeasesInKeysOnly = true
		r.replacesCounterexamples = true
		r.prioritizesDeletions = true
		r.datesLeasesByEntry = true
		r.attributesChurnToHosts = true
		r.countsPlannedPuts = true
		r.marksRecentHistory = true
		r.discountsDateReturns = true
	}
	if settings.FeatureVersion >= command.FeatureAgeClock {
		r.usesAgeClock = true
	}
	if settings.FeatureVersion >= command.FeatureOperator {
		r.recordsLockCreators = true
	}
	return r
}

// setSettings is the only writer of settings, so that rules and the meter always match them.
func (a *applier) setSettings(settings command.Settings) {
	a.settings, a.rules = settings, newRules(&settings)
	a.meter.configure(&settings)
}
