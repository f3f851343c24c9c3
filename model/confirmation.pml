/*
 * A claim that wins a position which was vacant only because of a deletion.
 *
 * A collector that has missed the member's pin deletes the position after the segment's marker,
 * or an operator deletes the whole prefix. The member reads cluster.json beside its claim, and the
 * marker after it. No write is acknowledged in a collected position, or if it began in a deleted prefix.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

bool isOccupied, isRetired, wasCollected, hasIdentity = true;
bool hasWrite, beganInPrefix, sawIdentity;

hidden byte durability;

active proctype Collector() {
end:
	atomic { !isOccupied -> isOccupied = true };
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
