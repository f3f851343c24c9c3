/*
 * A move runs while two members use the source and a collector truncates it. With TWO_TARGETS,
 * two moves with different targets run at once instead, and nothing is truncated.
 * A move copies entries without a pin, wins move.json, seals, and activates its target. It may be killed and
 * repeated at any step. Claims are pipelined, and any claim or seal may land at any later time.
 * A member that finds a seal discards what it has fetched, and continues in the activated target.
 *
 * truncation.pml shows that pins keep members from trusting a retired position, and checkpoints are atomic here.
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#ifdef BUG_SKIP_DECISION
#define TWO_TARGETS
#endif
#ifdef TWO_TARGETS
#define TARGET_COUNT 2
#define POSITIONS 2
#else
#define TARGET_COUNT 1
#define POSITIONS 3
#endif
#define WINDOW 2
#define SOURCE 0

#define VACANT 0
#define ENTRY_OF(m) (m + 1)
#define SEAL_FOR(target) (target + 2)
#define IS_ENTRY(object) (object == 1 || object == 2)
#define AT(b, p) store[(b) * POSITIONS + p]

byte store[3 * POSITIONS];
byte retiredCount[3];
byte winner;                 /* The target in move.json. */
bool isActive[3];            /* The target has cluster.json. */
bool maySeal[3];             /* The move has sent seals. */
byte bucket[2], appliedCount[2];
byte fetched[2 * POSITIONS]; /* The entries in each member's memory. */
byte history[POSITIONS];     /* Ghost variable: the first entry that any member applied. */
bool hasSourceCheckpoint;    /* A member has applied position 0 in the source. */
byte exposedCount;           /* Ghost variable. */

/* The properties. They are variables so that a violation prints their name. */
hidden byte agreement, freshRead, oneTarget;

#define current AT(bucket[m], p)
#define memory fetched[m * POSITIONS + p]
#define IS_IN_WINDOW (p >= appliedCount[m] && p < appliedCount[m] + WINDOW && appliedCount[m] >= retiredCount[bucket[m]])

proctype Position(byte m; byte p) {
end:
	do
	:: d_step { IS_IN_WINDOW && current == VACANT -> current = ENTRY_OF(m) }
	:: d_step { p < exposedCount + WINDOW && AT(SOURCE, p) == VACANT -> AT(SOURCE, p) = ENTRY_OF(m) }
	:: d_step { maySeal[m + 1] && AT(SOURCE, p) == VACANT -> AT(SOURCE, p) = SEAL_FOR(m + 1) }
	:: d_step { IS_IN_WINDOW && IS_ENTRY(current) && memory == VACANT -> memory = current }
	:: d_step {
		appliedCount[m] == p && memory != VACANT ->
		history[p] = (history[p] == VACANT -> memory : history[p]);
		agreement = (memory == history[p]);
#ifndef BUG_DELETE_SEAL /* That bug violates both properties. */
		assert(agreement);
#endif
		memory = VACANT;
		appliedCount[m]++;
		hasSourceCheckpoint = hasSourceCheckpoint || bucket[m] == SOURCE;
		exposedCount = (p < exposedCount -> exposedCount : p + 1)
	}
	/* A restore from a checkpoint. */
	:: d_step { appliedCount[m] == p && p < retiredCount[bucket[m]] -> memory = VACANT; appliedCount[m]++ }
	/* A read arrives, and its probe returns 404. */
	:: d_step { IS_IN_WINDOW && appliedCount[m] == p && current == VACANT && p < exposedCount -> freshRead = false; assert(freshRead) }
	od
}

proctype Follow(byte m; byte target) {
	byte p = POSITIONS;
end:
	d_step {
#ifdef BUG_FOLLOW_BEFORE_ACTIVATION
		bucket[m] == SOURCE && maySeal[target] ->
#else
		bucket[m] == SOURCE && isActive[target] ->
#endif
#ifndef BUG_KEEP_MEMORY
		for (p : 0 .. POSITIONS - 1) { memory = VACANT }
#endif
		bucket[m] = target
	}
}

proctype Move(byte target) {
	byte p, object;
	bool isConfirmed;
end:
	do
	/* A kill. The next command skips what the target has. */
	:: d_step { p = 0; object = VACANT; isConfirmed = false }
	:: d_step { p < POSITIONS && object == VACANT && !isActive[target] && AT(target, p) != VACANT -> p++ }
	:: d_step { p < POSITIONS && object == VACANT -> object = AT(SOURCE, p) }
	:: d_step { !isConfirmed && p < retiredCount[SOURCE] -> p = retiredCount[SOURCE]; retiredCount[target] = p; object = VACANT }
#ifdef BUG_SKIP_RETIREMENT_CHECK
	:: d_step { object != VACANT -> isConfirmed = true }
#else
	:: d_step { object != VACANT && p >= retiredCount[SOURCE] -> isConfirmed = true }
#endif
#ifdef BUG_OMIT_RETIREMENT_RECORDS
	:: d_step { object == VACANT && p < retiredCount[SOURCE] -> p++ }
#endif
#ifdef BUG_ACCEPT_HIGHER_SEAL
	:: d_step { p < POSITIONS && object == VACANT && AT(SOURCE, p) == VACANT -> p++ }
#endif
	:: d_step {
		isConfirmed && IS_ENTRY(object) ->
		AT(target, p) = (AT(target, p) == VACANT -> object : AT(target, p));
		p++; object = VACANT; isConfirmed = false
	}
#ifdef BUG_SKIP_DECISION
	:: maySeal[target] = true
#else
	:: d_step { winner == 0 -> winner = target; maySeal[target] = true }
#endif
	:: d_step {
		isConfirmed && !IS_ENTRY(object) && maySeal[target] ->
		isActive[target] = true;
#ifdef BUG_DELETE_SEAL
		AT(SOURCE, p) = VACANT;
#endif
		oneTarget = !isActive[3 - target];
		assert(oneTarget)
	}
	od
}

init {
	byte m, p, target;
	atomic {
		for (m : 0 .. 1) {
			for (p : 0 .. POSITIONS - 1) { run Position(m, p) }
		}
		for (target : 1 .. TARGET_COUNT) { run Follow(0, target); run Follow(1, target); run Move(target) }
	}
#ifndef TWO_TARGETS
	/* The collector of the source. */
	d_step { hasSourceCheckpoint -> retiredCount[SOURCE] = 1 }
end:
	do
	:: AT(SOURCE, 0) != VACANT -> AT(SOURCE, 0) = VACANT
	od
#endif
}
