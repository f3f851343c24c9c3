/*
 * A process that is restored from a memory snapshot.
 *
 * After the snapshot, the original stores a batch at the next position, and may go
 * on until its pin is released and that position is deleted. The restored process
 * then cuts a batch with the same ID, claims the position, and acknowledges its
 * write if the entry there holds its own batch.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define ORIGINAL 1
#define RESTORED 2

byte object;
/* The first object that the position held. */
byte committed;
bool isRetired, hasDateJumped, durability = true;

#ifdef BUG_OWNERSHIP_BY_ID
#define IS_OWN(batch) true
#else
#define IS_OWN(batch) (batch == RESTORED)
#endif

inline create(batch) {
	if
	:: object == 0 -> object = batch; committed = (committed == 0 -> batch : committed)
	:: else
	fi
}

active proctype original() {
	atomic { create(ORIGINAL) }
	/* Retirement takes longer than the smallest jump that a process notices. */
	hasDateJumped = true;
	isRetired = true;
	object = 0
}

active proctype restored() {
	byte stored;
	bool isPinned = true, seesJump;
#ifdef BUG_CHECK_PIN_BEFORE_RESPONSE
	isPinned = !hasDateJumped || !isRetired;
#endif
	atomic { create(RESTORED); stored = object; seesJump = hasDateJumped }
#if !defined(BUG_IGNORE_DATE_JUMP) && !defined(BUG_CHECK_PIN_BEFORE_RESPONSE)
	isPinned = !seesJump || !isRetired;
#endif
	atomic {
		durability = !(isPinned && IS_OWN(stored)) || committed == RESTORED;
		assert(durability)
	}
}
