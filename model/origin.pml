/*
 * From feature version 5 entries are committed without a read of cluster.json, and an operator deletes the prefix at any time.
 *
 * One member cuts batches 1 and 2, and a peer cuts batch 3. Any of them commits, in any order, before or after the raise.
 * Before a member has applied the raise, it passes on only batches that are proven. A racer proves any batches that it holds.
 * The member acknowledges no write that began in the deleted prefix, and its covered position includes none.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define BIT(batch) (1 << (batch))
#define RAISE 0
#define POSITIONS 4

/* Each is a set of batches. */
byte cutBatches, lateBatches, provenBatches, committedBatches;
bool hasIdentity = true;
/* entries[1 .. committed] holds one batch each, or the raise. */
byte entries[POSITIONS + 1], committed;
/* committedAtCut is the member's committed position when it cut each of its batches. */
byte committedAtCut[3];
byte coveredSequence, coveredPosition;

hidden byte durability, checkedPosition;

inline cutBatch(batch) {
	cutBatches = cutBatches | BIT(batch); lateBatches = lateBatches | (!hasIdentity) << (batch)
}

active proctype Cutter() {
	d_step { cutBatch(1); committedAtCut[1] = committed };
	d_step { cutBatch(2); committedAtCut[2] = committed }
}

active proctype PeerCutter() { d_step { cutBatch(3) } }

active proctype Operator() { hasIdentity = false }

active [2] proctype Racer() {
	byte listedBatches;
	atomic { select(listedBatches : 1 .. 7); listedBatches = listedBatches << 1 & cutBatches };
end:
	hasIdentity;
	provenBatches = provenBatches | listedBatches
}

#ifdef BUG_PASS_ON_BEFORE_RAISE
#define CAN_PASS_ON(batch) true
#else
#define CAN_PASS_ON(batch) (committedBatches & BIT(RAISE) || provenBatches & BIT(batch))
#endif
#define CAN_COMMIT(batch) (cutBatches & ~committedBatches & BIT(batch) && CAN_PASS_ON(batch))

inline commit(batch) { committed++; entries[committed] = batch; committedBatches = committedBatches | BIT(batch) }

active proctype Log() {
end:
	do
	:: d_step { !(committedBatches & BIT(RAISE)) -> commit(RAISE) }
	:: d_step { CAN_COMMIT(1) -> commit(1) }
	:: d_step { CAN_COMMIT(2) -> commit(2) }
	:: d_step { CAN_COMMIT(3) -> commit(3) }
	od
}

inline coverOwnBatch(batch) {
#ifdef BUG_PROOF_COVERS_LATER_BATCHES
	coveredSequence = 2;
#else
	coveredSequence = batch;
#endif
#ifdef BUG_PROOF_COVERS_LATER_ENTRIES
	coveredPosition = committed
#else
	coveredPosition = (committedAtCut[batch] > coveredPosition -> committedAtCut[batch] : coveredPosition)
#endif
}

#define IS_PROVEN(position) (entries[position] == RAISE || provenBatches & BIT(entries[position]))

active proctype Tracker() {
end:
	do
	:: d_step { coveredSequence < 1 && provenBatches & BIT(1) -> coverOwnBatch(1) }
	:: d_step { coveredSequence < 2 && provenBatches & BIT(2) -> coverOwnBatch(2) }
#ifdef BUG_LAST_ENTRY_COVERS_PREFIX
	:: d_step { coveredPosition < committed && IS_PROVEN(committed) -> coveredPosition = committed }
#else
	:: d_step { coveredPosition < committed && IS_PROVEN(coveredPosition + 1) -> coveredPosition++ }
#endif
	od
}

#ifdef BUG_ACKNOWLEDGE_AT_APPLY
#define CAN_ACKNOWLEDGE(batch) true
#else
#define CAN_ACKNOWLEDGE(batch) (!(committedBatches & BIT(RAISE)) || batch <= coveredSequence)
#endif

active proctype Caller() {
end:
	if
	:: d_step { committedBatches & BIT(1) && CAN_ACKNOWLEDGE(1) -> durability = !(lateBatches & BIT(1)); assert(durability) }
	:: d_step { committedBatches & BIT(2) && CAN_ACKNOWLEDGE(2) -> durability = !(lateBatches & BIT(2)); assert(durability) }
	/* A Lock call returns because of any entry up to coveredPosition. */
	:: d_step {
		coveredPosition > 0;
		for (checkedPosition : 1 .. coveredPosition) { durability = !(lateBatches & BIT(entries[checkedPosition])); assert(durability) };
		skip
	}
	fi
}
