/*
 * Racers share their reads of cluster.json, and an operator deletes the prefix at any time.
 *
 * Three batches are cut at any time. Batch 2 comes from a copy of the process that cut batch 1, so only its nonce differs.
 * A racer lists the batches that it holds, reads the identity, and sends the list as a proof, which may be late or lost.
 * The winner of an entry with any of the batches acknowledges no write that began in the deleted prefix.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

/* Each is a set of batches, with one bit for each. */
byte cutBatches, lateBatches, provenBatches;
bool hasIdentity = true;

hidden byte durability;

inline chooseSubset(subset) {
	atomic { select(subset : 0 .. 7); subset = subset & cutBatches }
}

active [3] proctype Origin() {
	atomic { cutBatches = cutBatches | 1 << _pid; lateBatches = lateBatches | (!hasIdentity) << _pid }
}

active proctype Operator() {
	hasIdentity = false
}

active [2] proctype Racer() {
	byte listedBatches;
	chooseSubset(listedBatches);
#ifndef BUG_FAILED_READ_IS_PROOF
end:
	hasIdentity;
#endif
#ifdef BUG_LIST_BATCHES_AFTER_READ
	chooseSubset(listedBatches);
#endif
#ifdef BUG_IGNORE_NONCE
	listedBatches = (listedBatches & 6 -> listedBatches | 6 : listedBatches);
#endif
	provenBatches = provenBatches | listedBatches
}

active proctype Winner() {
	byte entryBatches;
	chooseSubset(entryBatches);
end:
#ifdef BUG_ONE_BATCH_PROVES_ENTRY
	entryBatches & provenBatches;
#else
	(entryBatches & provenBatches) == entryBatches;
#endif
	d_step { durability = !(entryBatches & lateBatches); assert(durability) }
}
