/*
 * Two winners of one position, in a store that may stop honouring create-only PUTs.
 *
 * One member and a rival claim the position. The rival announces the entry that
 * it knows, or any entry if it is faulty, and names it in a later entry. The
 * member's pin may end, after which the segment is retired, deleted and perhaps
 * written again. The member also runs two self-tests.
 *
 * oneHistory: the member does not continue once it has met evidence of an
 * overwrite of its entry. noFalseAlarm: it stops only after an overwrite.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define VACANT 0
#define OWN 1
#define RIVAL 2

byte store, known, rivalKnown;
bool isBroken, wasOverwritten;
bool isPinned = true, isRetired;
bool isStopped, isAuditDue, isAuditing;
/* hasEvidence is what an observer of the member's inputs would conclude. */
bool hasEvidence;

hidden byte oneHistory, noFalseAlarm;

inline stop() {
	isStopped = true;
	noFalseAlarm = wasOverwritten;
	assert(noFalseAlarm)
}

inline create(key, object, isSuccess) {
	isSuccess = (key == VACANT || isBroken);
	wasOverwritten = wasOverwritten || (isSuccess && key != VACANT);
	key = (isSuccess -> object : key)
}

#ifdef BUG_COMPARE_WITHOUT_PIN
#define IS_TRUSTED true
#else
#define IS_TRUSTED isPinned
#endif

/* A 200 to a PUT or a GET shows object. */
inline observe(object) {
	if
	:: known == VACANT && isPinned -> known = object
	:: known != VACANT && known != object && IS_TRUSTED -> stop()
	:: known != VACANT && known != object && !IS_TRUSTED -> isAuditDue = true
	:: else
	fi
}

active proctype Claim() {
	bool isSuccess;
end:
	known == VACANT && isPinned;
	d_step { create(store, OWN, isSuccess) };
	d_step {
		hasEvidence = hasEvidence || (isSuccess && isPinned && known == RIVAL);
		if
#ifdef BUG_IGNORE_OWN_SUCCESS
		:: isSuccess && known == VACANT -> observe(OWN)
#else
		:: isSuccess -> observe(OWN)
#endif
		:: else
		fi
	}
}

active proctype Fetch() {
	byte object;
end:
	d_step { store != VACANT -> object = store };
	d_step { observe(object) }
}

active proctype Rival() {
	bool isSuccess;
	/* The rival too trusts a response only under a pin. */
	d_step { create(store, RIVAL, isSuccess); rivalKnown = (isRetired -> VACANT : store) };
end:
	do
	/* The member receives the announcement. */
	:: d_step {
		known != VACANT && rivalKnown != VACANT && rivalKnown != known && !isAuditDue ->
		hasEvidence = hasEvidence || store == rivalKnown && isPinned;
#ifndef BUG_IGNORE_ANNOUNCEMENT
		isAuditDue = true
#endif
	}
	/* A faulty announcement. */
	:: d_step {
		known != VACANT && !isAuditDue ->
#ifdef BUG_ANNOUNCEMENT_IS_PROOF
		stop()
#else
		isAuditDue = true
#endif
	}
	/* The member reads the later entry. */
	:: d_step {
		known != VACANT && rivalKnown != VACANT && rivalKnown != known ->
		hasEvidence = true;
#ifndef BUG_IGNORE_PREDECESSOR
		stop()
#endif
	}
	od
}

active proctype Audit() {
	byte object;
	bool isTruncated;
end:
	do
	:: d_step { isAuditDue -> isAuditDue = false; isAuditing = true };
#ifdef BUG_READ_RETIREMENT_FIRST
		isTruncated = isRetired;
		object = store;
#else
		object = store;
		isTruncated = isRetired;
#endif
		d_step {
			if
			:: object != known && !isTruncated -> stop()
			/* An entry that is truncated or has been written back no longer contradicts the member. */
			:: else -> hasEvidence = hasEvidence && !isTruncated && object != known
			fi;
			isAuditing = false; object = 0; isTruncated = false
		}
	od
}

active proctype Collector() {
end:
	known != VACANT -> isPinned = false;
	isRetired = true;
	store = VACANT
}

active proctype Operator() {
end:
	isBroken = true
}

byte testObject[2];
bool isDeletePending;
#ifdef BUG_REUSE_SELF_TEST_KEY
#define TEST_OBJECT testObject[0]
#else
#define TEST_OBJECT testObject[round]
#endif

/* The DELETE of the first self-test lands at any later time. */
active proctype LateDelete() {
end:
	d_step { isDeletePending -> testObject[0] = VACANT }
}

active proctype SelfTest() {
	byte round;
	bool isSuccess;
	for (round : 0 .. 1) {
		d_step { create(TEST_OBJECT, OWN, isSuccess) };
		if
		:: atomic {
			isSuccess -> create(TEST_OBJECT, RIVAL, isSuccess);
			if
			:: isSuccess -> stop()
			:: else
			fi
		}
		/* The response to either PUT is lost. */
		:: true ->
#ifdef BUG_SELF_TEST_ERROR_IS_EVIDENCE
			stop()
#else
			skip
#endif
		fi;
		if
		:: isDeletePending = true
		:: d_step { TEST_OBJECT = VACANT; isDeletePending = true }
		fi
	}
}

/* Commits wait for an audit that an announcement has caused. */
active proctype Commit() {
end:
	d_step { hasEvidence && !isStopped && !isAuditDue && !isAuditing -> oneHistory = false; assert(oneHistory) }
}
