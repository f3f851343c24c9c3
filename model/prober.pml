/*
 * Shared probes: a requester's reads are confirmed by a prober's GET. log.pml shows
 * that the positions below a vacant one cover every acknowledged write, so the log
 * here is two counters. truncation.pml shows what a pin guarantees.
 *
 * Messages may be lost, late or repeated. The requester may be replaced by another
 * process with its member ID: a new one, or a memory snapshot of itself with all
 * its counters. The prober may probe any position, lose its pin, or be told nothing
 * of an entry that was deleted.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define POSITIONS 2
#define READS 2
#define REQUESTS 3
#define NONE 255

byte acknowledgedCount;    /* The positions below it are occupied and acknowledged. */
byte deletedCount;         /* The positions below it return 404 again. */
bool isPinned = true;      /* The prober's pin. */
bool isTailVerified = true;

/* The requester. Read n has epoch n + 1. */
byte readCount;
byte requiredCount[READS]; /* acknowledgedCount when each read arrived. */
byte requestedEpoch;
byte epochOfRequest[REQUESTS];
bool isReplaced;
/* A random ID never repeats, so it is modelled by a counter outside the process. */
byte usedIDCount;

/* The network. */
bool hasRequest[REQUESTS];
byte response[REQUESTS] = NONE;

/* The prober. A reader is covered by a GET that is sent after its request arrived. */
bool isReader[REQUESTS], isCovered[REQUESTS];
byte target = NONE;
bool wasVacant, wasVerifiedAtSend;

/* The property is a variable so that a violation prints its name. */
hidden byte freshRead, i;

active proctype Store() {
end:
	do
	:: d_step { acknowledgedCount < POSITIONS -> acknowledgedCount++ }
	/* The original of a prober that is restored from a memory snapshot releases the pin. */
	:: d_step { isPinned -> isPinned = false }
	/* Truncation respects pins. Other deletions are found by the survey of missing.pml. */
	:: d_step { isTailVerified && target == NONE -> isTailVerified = false }
	:: d_step { deletedCount < acknowledgedCount && (!isPinned || !isTailVerified) -> deletedCount++ }
	od
}

#if defined(BUG_ID_IS_EPOCH)
#define NEXT_ID (readCount - 1)
#elif defined(BUG_ID_IS_INCARNATION_AND_EPOCH)
/* A new process has another incarnation, but a restored one does not. */
#define NEXT_ID (isNewProcess -> REQUESTS - 1 : readCount - 1)
#else
#define NEXT_ID usedIDCount
#endif
bool isNewProcess;

active proctype Requester() {
end:
	do
	:: d_step { readCount < READS -> requiredCount[readCount] = acknowledgedCount; readCount++ }
	/* Seal the epoch, then draw the ID. */
	:: d_step {
		requestedEpoch < readCount && usedIDCount < REQUESTS && epochOfRequest[NEXT_ID] == 0 ->
		requestedEpoch = readCount;
		epochOfRequest[NEXT_ID] = requestedEpoch;
		hasRequest[NEXT_ID] = true;
		usedIDCount++
	}
	:: atomic {
		!isReplaced ->
		isReplaced = true;
		if
		:: isNewProcess = true
		:: skip
		fi;
		d_step {
			readCount = 0; requestedEpoch = 0;
			for (i : 0 .. READS - 1) { requiredCount[i] = 0 }
			for (i : 0 .. REQUESTS - 1) { epochOfRequest[i] = 0 }
			i = 0
		}
	}
	od
}

#ifdef BUG_PROOF_COVERS_LATER_READS
#define PROVEN_EPOCH readCount
#else
#define PROVEN_EPOCH epochOfRequest[id]
#endif

/* The messages of one request ID. */
proctype Request(byte id) {
end:
	do
	:: d_step {
		hasRequest[id] && !isReader[id] ->
		isReader[id] = true;
#ifdef BUG_PROBE_SENT_BEFORE_REQUEST
		isCovered[id] = (target != NONE)
#endif
	}
	/* The reads of the epoch are served once response[id] positions are applied. */
	:: d_step {
		response[id] != NONE && epochOfRequest[id] > 0 && response[id] < requiredCount[PROVEN_EPOCH - 1] ->
		freshRead = false;
		assert(freshRead)
	}
	od
}

#ifdef BUG_IGNORE_LOST_PIN
#define HOLDS_PIN true
#else
#define HOLDS_PIN isPinned
#endif

#ifdef BUG_PROBE_BEFORE_SURVEY
#define KNOWS_TAIL true
#else
#define KNOWS_TAIL wasVerifiedAtSend
#endif

active proctype Prober() {
end:
	do
	:: atomic {
		HOLDS_PIN ->
		if
		:: target = 0
		:: target = 1
		:: target = POSITIONS
		fi;
		d_step {
			wasVerifiedAtSend = isTailVerified;
			for (i : 0 .. REQUESTS - 1) { isCovered[i] = isReader[i] }
			i = 0
		}
	};
	/* The GET takes effect. */
	wasVacant = (target >= acknowledgedCount || target < deletedCount);
	/* Its response arrives, or is lost. */
	if
#ifdef BUG_CHECK_PIN_ONLY_AT_SEND
	:: d_step { wasVacant && KNOWS_TAIL ->
#else
	:: d_step { wasVacant && KNOWS_TAIL && HOLDS_PIN ->
#endif
		for (i : 0 .. REQUESTS - 1) {
			response[i] = (isCovered[i] && target < response[i] -> target : response[i])
		}
		i = 0
	}
	:: skip
	fi;
	d_step {
		target = NONE; wasVacant = false; wasVerifiedAtSend = false;
		for (i : 0 .. REQUESTS - 1) { isCovered[i] = false }
		i = 0
	}
	od
}

init {
	atomic { run Request(0); run Request(1); run Request(2) }
}
