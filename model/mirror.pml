/*
 * A log in chains of two buckets (internal/log/logstore/mirror). Each position is a segment, so each can begin a chain.
 *
 * Members keep no state here. Any of them may follow the rule for a mirrored chain at any time, because none need read
 * the register, and the rule for a survivor once the register names one. A PUT may land at any later time. Pauses,
 * partitions and a bucket that returns are therefore interleavings, and the timeouts and reports need no model.
 *
 * Each bucket may be emptied while it is dispensable, and may then join a later chain under a new marker. One member holds
 * a pin on position 0, which the collector may truncate. It serves one read, or surveys the log against a member record.
 * No rule refers to time. A lost marker never returns, so a decision whose later checks pass is modelled as one step.
 * With STRAY, a late PUT of another cluster may take position 1 in the tail. Whoever reads it compares the head first.
 * With SECOND_BOUNDARY, only one bucket is emptied, which halves the states.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#ifdef SECOND_BOUNDARY
#define POSITIONS 3
#define WINDOW 1
#else
#define POSITIONS 2
#define WINDOW 2
#endif

#define HEAD 0
#define TAIL 1
#define NONE 255
#define VACANT 0
#define TOMBSTONE 3
#define FOREIGN 4
#define AT(b, p) ((b) * POSITIONS + (p))

byte store[2 * POSITIONS];
byte marker[2] = 1;               /* 0 in an emptied bucket. */
byte route[POSITIONS] = NONE;     /* The first position of the chain, which names it. */
byte chainMarker[2 * POSITIONS];
byte survivor[POSITIONS] = NONE;  /* The register of each chain. */
byte copiedEntry[POSITIONS];      /* What a member has read from the head, and will send to the tail. */
byte checkpointCount;
bool hasStray;

byte history[POSITIONS];          /* Ghost variable: the first entry that any member decided. */
byte committedCount;              /* Ghost variable: the length of the log that a client may have observed. */

hidden byte agreement, durability, freshRead, noFalseAlarm, cursor;

#define CHECK(property, condition) property = (condition); assert(property)

#ifdef BUG_IGNORE_BUCKET_ID
#define SHOWS_MARKER(b, c) (marker[b] != 0)
#else
#define SHOWS_MARKER(b, c) IS_INTACT(b, c)
#endif
#define IS_INTACT(b, c) (marker[b] == chainMarker[AT(b, c)])
#define IS_ENTRY(object) (object != VACANT && object != TOMBSTONE)
#define IS_OPEN(p) (route[p] != NONE && p < committedCount + WINDOW)
#define SURVIVOR(p) survivor[route[p]]
#ifdef BUG_TRUST_EMPTIED_SURVIVOR
#define CONFIRM_SURVIVOR true
#else
#define CONFIRM_SURVIVOR SHOWS_MARKER(SURVIVOR(p), route[p])
#endif
/* What the checks after an answer of the tail show, if the head agrees. An earlier check shows nothing, however recent it is. */
#if defined(BUG_CHECK_BEFORE_ANSWER)
#define CONFIRM_TAIL true
#elif defined(BUG_CONFIRM_ONLY_TAIL)
#define CONFIRM_TAIL SHOWS_MARKER(TAIL, route[p])
#elif defined(BUG_CONFIRM_ONLY_HEAD)
#define CONFIRM_TAIL SHOWS_MARKER(HEAD, route[p])
#else
#define CONFIRM_TAIL (SHOWS_MARKER(TAIL, route[p]) && (SHOWS_MARKER(HEAD, route[p]) || SURVIVOR(p) == NONE))
#endif
/* A stray is no copy of the head's object, so a failover to the head could replace it. */
#ifdef BUG_DECIDE_UNCOMPARED_STRAY
#define IS_COMPARED true
#else
#define IS_COMPARED (store[AT(TAIL, p)] != FOREIGN || store[AT(HEAD, p)] == FOREIGN)
#endif
#define CREATE(condition, b, object) d_step { condition && store[AT(b, p)] == VACANT -> store[AT(b, p)] = object }
#define CLAIM(condition, b) CREATE(condition, b, 1) :: CREATE(condition, b, 2)

inline decideEntry(object) {
	history[p] = (history[p] == VACANT -> object : history[p]);
#if !defined(READ) && !defined(SURVEY)
	CHECK(agreement, history[p] == object)
#endif
}

inline beginChain(p) {
	route[p] = p;
	for (cursor : HEAD .. TAIL) {
		marker[cursor] = (marker[cursor] == 0 -> 2 : marker[cursor]);
		chainMarker[AT(cursor, p)] = marker[cursor]
	}
	skip
}

proctype Position(byte p) {
end:
	do
	:: d_step { p > 0 && route[p - 1] != NONE && route[p] == NONE -> route[p] = route[p - 1] }
	:: d_step { p > 0 && route[p - 1] != NONE && route[p] == NONE -> beginChain(p) }
#ifdef BUG_OVERWRITE_ROUTE
	:: d_step { p > 0 && route[p] == route[p - 1] && route[p] != NONE && SURVIVOR(p) != NONE -> beginChain(p) }
#endif

	:: CLAIM(IS_OPEN(p), HEAD)
	:: CLAIM(IS_OPEN(p) && SURVIVOR(p) == TAIL, TAIL)
#ifdef BUG_CLAIM_BOTH_IN_PARALLEL
	:: CLAIM(IS_OPEN(p), TAIL)
#endif
#ifdef BUG_CLAIM_BEFORE_ROUTE
	:: CLAIM(p > 0 && route[p] == NONE && IS_OPEN(p - 1) && SURVIVOR(p - 1) == TAIL, TAIL)
#endif
	:: d_step { IS_OPEN(p) && store[AT(HEAD, p)] != VACANT && copiedEntry[p] == VACANT -> copiedEntry[p] = store[AT(HEAD, p)] }
	:: d_step { copiedEntry[p] != VACANT && store[AT(TAIL, p)] == VACANT -> store[AT(TAIL, p)] = copiedEntry[p]; copiedEntry[p] = VACANT }
#ifdef STRAY
	:: CREATE(p == 1 && !hasStray, TAIL, FOREIGN; hasStray = true)
	:: CREATE(IS_OPEN(p) && hasStray && p == 1, HEAD, FOREIGN)
#endif
#ifdef BUG_COPY_OVERWRITES
	:: d_step { copiedEntry[p] != VACANT && store[AT(TAIL, p)] != copiedEntry[p] -> store[AT(TAIL, p)] = copiedEntry[p] }
#endif

	:: d_step { IS_OPEN(p) && IS_ENTRY(store[AT(TAIL, p)]) && IS_COMPARED && CONFIRM_TAIL -> decideEntry(store[AT(TAIL, p)]) }
	:: d_step { IS_OPEN(p) && SURVIVOR(p) != NONE && IS_ENTRY(store[AT(SURVIVOR(p), p)]) && CONFIRM_SURVIVOR -> decideEntry(store[AT(SURVIVOR(p), p)]) }
#ifdef BUG_DECIDE_AT_HEAD
	:: d_step { IS_OPEN(p) && IS_ENTRY(store[AT(HEAD, p)]) -> decideEntry(store[AT(HEAD, p)]) }
#endif
	:: d_step { committedCount == p && history[p] != VACANT -> committedCount++ }

#ifdef BUG_OVERWRITE_REGISTER
#define IS_WRITABLE(b) (survivor[p] != b)
#else
#define IS_WRITABLE(b) (survivor[p] == NONE)
#endif
#ifdef BUG_CHOOSE_EMPTIED_SURVIVOR
#define PROPOSE(b) d_step { route[p] == p && IS_WRITABLE(b) -> survivor[p] = b }
#else
#define PROPOSE(b) d_step { route[p] == p && IS_WRITABLE(b) && SHOWS_MARKER(b, p) -> survivor[p] = b }
#endif
	:: PROPOSE(HEAD) :: PROPOSE(TAIL)
	od
}

/* A bucket is dispensable once checkpoints cover every chain of which it has the only copy, and a later chain follows them. */
#define IS_ONLY_COPY(b, p) (SURVIVOR(p) == b || SURVIVOR(p) == NONE && !IS_INTACT(1 - b, route[p]))
#define NEEDS(b, p) (route[p] != NONE && IS_ONLY_COPY(b, p) && (p >= checkpointCount || p == POSITIONS - 1 || route[(p + 1) % POSITIONS] == NONE))
#if defined(SECOND_BOUNDARY)
#define MAY_EMPTY(b) (marker[HEAD] == 1 && marker[TAIL] == 1 && !NEEDS(b, 0) && !NEEDS(b, 1) && !NEEDS(b, 2))
#elif defined(BUG_LOSE_SURVIVOR_BEFORE_CHECKPOINT)
#define MAY_EMPTY(b) (marker[b] == 1 && route[POSITIONS - 1] != NONE && !IS_ONLY_COPY(b, POSITIONS - 1))
#else
#define MAY_EMPTY(b) (marker[b] == 1 && !NEEDS(b, 0) && !NEEDS(b, 1))
#endif
#define EMPTY(b) d_step { MAY_EMPTY(b) -> marker[b] = 0; for (cursor : 0 .. POSITIONS - 1) { store[AT(b, cursor)] = VACANT }; skip }

#ifdef BUG_DELETE_PINNED_COPY
#define TRUNCATED_OBJECT(b) (b == HEAD -> VACANT : TOMBSTONE)
#else
#define TRUNCATED_OBJECT(b) TOMBSTONE
#endif
/* The collector may skip either bucket. */
#define TRUNCATE(b) d_step { checkpointCount > 0 && store[AT(b, 0)] != TRUNCATED_OBJECT(b) -> store[AT(b, 0)] = TRUNCATED_OBJECT(b) }

proctype Environment() {
end:
	do
	:: EMPTY(HEAD) :: EMPTY(TAIL)
	:: d_step { checkpointCount < committedCount && checkpointCount == 0 -> checkpointCount = committedCount }
#ifndef SECOND_BOUNDARY
	:: TRUNCATE(HEAD) :: TRUNCATE(TAIL)
#endif
	od
}

#define IS_VACANT(b) (store[AT(b, p)] == VACANT)

/* Each statement is the response to one request. The sequence blocks unless it concludes that p is vacant. */
#define FIND_VACANCY_IN_SURVIVOR (SURVIVOR(p) != NONE && IS_VACANT(SURVIVOR(p))); CONFIRM_SURVIVOR

/* A read barrier for a position that was committed before the read arrived. */
proctype Reader() {
	byte p;
	atomic { committedCount > 0 -> select(p : 0 .. committedCount - 1) }
	if
	:: FIND_VACANCY_IN_SURVIVOR
	/* The 404s of both buckets, in either order. */
	:: IS_VACANT(TAIL); IS_VACANT(HEAD); CONFIRM_TAIL
	:: IS_VACANT(HEAD); IS_VACANT(TAIL); CONFIRM_TAIL
#if defined(BUG_PROBE_ONLY_TAIL)
	:: IS_VACANT(TAIL); SHOWS_MARKER(TAIL, route[p])
#elif defined(BUG_PROBE_ONLY_HEAD)
	:: IS_VACANT(HEAD); SHOWS_MARKER(HEAD, route[p])
#elif defined(BUG_REGISTER_WITHOUT_MARKER)
	:: IS_VACANT(TAIL); SURVIVOR(p) == NONE
#elif defined(BUG_MARKER_BEFORE_PROBE)
	:: SHOWS_MARKER(TAIL, route[p]); IS_VACANT(TAIL); SURVIVOR(p) == NONE
#else
	:: IS_VACANT(TAIL); SHOWS_MARKER(TAIL, route[p]); SURVIVOR(p) == NONE
#endif
	fi;
	d_step { CHECK(freshRead, false) }
}

/* A survey takes an unlisted position for a lost entry if a member record, which it has read before, covers that position. */
proctype Surveyor() {
	byte p;
	atomic { committedCount > 0 -> select(p : 0 .. committedCount - 1) }
	if
	:: FIND_VACANCY_IN_SURVIVOR
#ifdef BUG_LIST_TAIL_WITHOUT_REGISTER
	:: IS_VACANT(TAIL); SHOWS_MARKER(TAIL, route[p])
#else
	:: IS_VACANT(TAIL); SHOWS_MARKER(TAIL, route[p]); SURVIVOR(p) == NONE
#endif
	fi;
	d_step { CHECK(noFalseAlarm, false) }
}

/* Each bucket that is the survivor, or may become it, holds every committed entry above the checkpoint. */
#define LACKS(b, p) (p < committedCount && p >= checkpointCount && store[AT(b, p)] != history[p] && (SURVIVOR(p) == b || SURVIVOR(p) == NONE && IS_INTACT(b, route[p])))
#define IS_LOST(p) (LACKS(HEAD, p) || LACKS(TAIL, p))

proctype Monitor() {
end:
	d_step { IS_LOST(0) || IS_LOST(1) || IS_LOST(POSITIONS - 1) -> CHECK(durability, false) }
}

init {
	byte p;
	atomic {
		beginChain(0);
		for (p : 0 .. POSITIONS - 1) { run Position(p) }
		run Environment();
#if defined(SURVEY)
		run Surveyor()
#elif defined(READ)
		run Reader()
#else
		run Monitor()
#endif
	}
}
