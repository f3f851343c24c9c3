/*
 * A claim that wins a position which was vacant only because of a deletion.
 *
 * A collector that has missed the member's pin deletes the position after the segment's marker,
 * or an operator deletes the whole prefix. The member reads cluster.json beside its claim, and the
 * marker after it. No write is acknowledged in a collected position, or if it began in a deleted prefix.
 * A reader applies no object that this claim created after the deletion. It omits the read of the marker
 * only if it saw the position vacant less than the log retention ago.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

bool isOccupied, isRetired, wasCollected, hasIdentity = true;
bool isTailRecent;
bool hasWrite, beganInPrefix, sawIdentity;

hidden byte durability, agreement;

active proctype Collector() {
end:
	atomic { !isOccupied -> isOccupied = true };
	/* The retention passes. */
	isTailRecent = false;
	isRetired = true;
	atomic { isOccupied = false; wasCollected = true }
}

active proctype Operator() {
	hasIdentity = false
}

active proctype IdentityCheck() {
#ifndef BUG_READ_IDENTITY_BEFORE_WRITE
	hasWrite;
#endif
	sawIdentity = hasIdentity
}

active proctype Reader() {
	bool isLateObject, sawMarker;
#ifdef BUG_TRUST_TAIL_OF_LATER_SEGMENT
	isTailRecent = true;
#else
	/* The survey discards a 404 in a retired segment. */
	isTailRecent = !isOccupied && !isRetired;
#endif
end:
	atomic { isOccupied -> isLateObject = wasCollected };
#ifndef BUG_SKIP_MARKER_AFTER_FETCH
	if
	:: isTailRecent
	:: else -> sawMarker = isRetired
	fi;
#endif
endApply:
	d_step { !sawMarker -> agreement = !isLateObject; assert(agreement) }
}

active proctype Member() {
	bool isReused, sawMarker;
	atomic { hasWrite = true; beganInPrefix = hasIdentity };
#ifdef BUG_READ_MARKER_BEFORE_RESPONSE
	sawMarker = isRetired;
#endif
end:
	atomic { !isOccupied -> isOccupied = true; isReused = wasCollected };
#if !defined(BUG_READ_MARKER_BEFORE_RESPONSE) && !defined(BUG_SKIP_MARKER)
	sawMarker = isRetired;
#endif
endAcknowledgement:
	d_step { sawIdentity && !sawMarker -> durability = beganInPrefix && !isReused; assert(durability) }
}
