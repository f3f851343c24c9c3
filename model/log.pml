/*
 * The shared log without deletion: racing and pipelined claims, unknown
 * outcomes, late requests, crashes, hole filling, peer announcements and read
 * barriers. truncation.pml shows that a pin makes the store behave like this one.
 * fingerprint.pml shows that an identified claim is as good as a GET. missing.pml
 * and conflict.pml cover a store that loses or overwrites an object, and prober.pml
 * a probe that one member sends for another.
 *
 * Each member cuts one batch. Member 0 serves one read, which arrives before
 * or after its batch is cut; member 1 may crash. Any member may carry any
 * batch, which covers every policy for sharing proposals and choosing racers.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define MEMBERS 2
#ifndef POSITIONS
#define POSITIONS 3
#endif
#define WINDOW 2

/* An object is a set of batches, plus a bit that tells an empty entry from a vacancy. */
#define VACANT 0
#define EMPTY_ENTRY 4
#define ALL_BATCHES 3
#define OWN_BATCHES(m) (1 << m)
#define AT(m, p) (m * POSITIONS + p)
#define NO_BARRIER 255

byte store[POSITIONS];
/* The network may deliver an announcement at any time, repeatedly or never. */
byte announcement[POSITIONS];
byte cutBatches;
bool isCrashed[MEMBERS];

/* The create-only PUT in flight. It may land even after a timeout or a crash. */
byte claimBody[MEMBERS * POSITIONS];
#define body claimBody[AT(m, p)]

byte known[MEMBERS * POSITIONS]; /* What a member believes each position to hold. */
byte knownBatches[MEMBERS];      /* The union of those. */
byte knownEnd[MEMBERS];          /* One past the highest such position. */
byte appliedCount[MEMBERS];
byte appliedBatches[MEMBERS];
byte exposedCount;               /* The length of the log that a client may have observed. */

bool hasReadArrived;
byte requiredCount;              /* exposedCount when the read arrived. */
byte tokenBatches;
byte barrier = NO_BARRIER;       /* The read is served once this many positions are applied. */

/* The properties. They are variables so that a violation prints their name. */
hidden byte agreement, atMostOnce, freshRead, progress;
hidden byte newBatches, position;

inline setBarrier(p) {
	barrier = (p < barrier -> p : barrier)
}

inline expose(p) {
	exposedCount = (p < exposedCount -> exposedCount : p + 1)
}

inline learn(m, p, object) {
	agreement = (object == store[p]);
	assert(agreement);
	known[AT(m, p)] = object;
	knownBatches[m] = knownBatches[m] | (object & ALL_BATCHES);
	knownEnd[m] = (p < knownEnd[m] -> knownEnd[m] : p + 1);
	if
	:: m == 0 && (object & tokenBatches) -> setBarrier(p)
#ifdef BUG_ACKNOWLEDGE_ABOVE_HOLE
	:: m == 1 && (object & OWN_BATCHES(m)) -> expose(p)
#endif
	:: else
	fi
}

#define IS_OPEN(m, p) (!isCrashed[m] && known[AT(m, p)] == VACANT)
/* A claim of an occupied position changes nothing, so it is left out. */
#define MAY_CLAIM(m, p) (IS_OPEN(m, p) && body == VACANT && store[p] == VACANT && p < appliedCount[m] + WINDOW)
#define MAY_CARRY(m, batches) ((batches & cutBatches & ~knownBatches[m]) == batches)
#define CLAIM(batches) d_step { MAY_CLAIM(m, p) && MAY_CARRY(m, batches) -> body = EMPTY_ENTRY | batches }

/* Everything that member m does about position p. */
proctype Position(byte m; byte p) {
end:
	do
	:: CLAIM(1) :: CLAIM(2) :: CLAIM(3)
#ifndef BUG_NO_HOLE_FILLING
	:: d_step { MAY_CLAIM(m, p) && p < knownEnd[m] -> body = EMPTY_ENTRY }
#endif
#ifdef BUG_SKIP_HOLE
	:: d_step { IS_OPEN(m, p) && store[p] == VACANT && p < knownEnd[m] -> learn(m, p, EMPTY_ENTRY) }
#endif
#ifdef BUG_ANNOUNCE_BEFORE_RESPONSE
	:: d_step { body != VACANT && announcement[p] == VACANT -> announcement[p] = body }
#endif
#ifdef BUG_EXISTS_MEANS_OWN_OBJECT
	:: d_step { IS_OPEN(m, p) && body != VACANT && store[p] != VACANT -> learn(m, p, body) }
#endif

	/* The PUT lands, and its rival gets 412. A live member repeats a lost PUT until then. */
	:: d_step {
		body != VACANT && store[p] == VACANT ->
		store[p] = body;
#ifndef BUG_EXISTS_MEANS_OWN_OBJECT
		claimBody[AT((1 - m), p)] = VACANT
#endif
	}
	:: d_step { body != VACANT && store[p] == VACANT && isCrashed[m] -> body = VACANT }
	/* The 200 arrives. */
	:: d_step {
		body != VACANT && body == store[p] && !isCrashed[m] ->
		learn(m, p, body);
		announcement[p] = body;
		body = VACANT
	}
	/* The 200 is lost, and a repeated PUT gets 412 from the member's own object. */
	:: d_step { body != VACANT && store[p] != VACANT -> body = VACANT }

	:: d_step { IS_OPEN(m, p) && store[p] != VACANT -> learn(m, p, store[p]) } /* GET */
	:: d_step { IS_OPEN(m, p) && announcement[p] != VACANT -> learn(m, p, announcement[p]) }

	/* Apply, acknowledge and expose in prefix order. */
	:: d_step {
		!isCrashed[m] && appliedCount[m] == p && known[AT(m, p)] != VACANT ->
#ifdef BUG_SKIP_DEDUPLICATION
		newBatches = known[AT(m, p)] & ALL_BATCHES;
#else
		newBatches = known[AT(m, p)] & ALL_BATCHES & ~appliedBatches[m];
#endif
		atMostOnce = !(newBatches & appliedBatches[m]);
		assert(atMostOnce);
		appliedBatches[m] = appliedBatches[m] | newBatches;
		appliedCount[m]++;
		expose(p)
	}
	od
}

inline cutBatch(batch) {
	cutBatches = cutBatches | batch;
	tokenBatches = tokenBatches | (hasReadArrived -> batch & OWN_BATCHES(0) : 0)
}

active proctype Clients() {
end:
	do
	:: d_step { !(cutBatches & 1) -> cutBatch(1) }
	:: d_step { !(cutBatches & 2) -> cutBatch(2) }
	:: d_step {
		!isCrashed[1] ->
		isCrashed[1] = true;
		for (position : 0 .. POSITIONS - 1) { known[AT(1, position)] = VACANT }
		knownBatches[1] = 0; knownEnd[1] = 0; appliedCount[1] = 0; appliedBatches[1] = 0
	}
	:: d_step {
		!hasReadArrived ->
		hasReadArrived = true;
		requiredCount = exposedCount;
#ifdef BUG_TOKEN_CUT_BEFORE_READ
		tokenBatches = cutBatches & OWN_BATCHES(0) & ~knownBatches[0];
#endif
#ifdef BUG_TOKEN_OF_OTHER_MEMBER
		tokenBatches = OWN_BATCHES(1) & ~knownBatches[0];
#endif
	}
	od
}

#ifdef BUG_PROBE_SENT_BEFORE_READ
#define MAY_PROBE true
#else
#define MAY_PROBE hasReadArrived
#endif

/* A GET of any position p, even ahead of the tail, that returns NoSuchKey. */
active proctype Probe() {
	byte p;
end:
	atomic {
		MAY_PROBE ->
		do
		:: p < POSITIONS -> p++
		:: p == POSITIONS || store[p] == VACANT -> break
		od
	};
	atomic { hasReadArrived -> setBarrier(p); p = 0 }
}

#ifdef BUG_SERVE_BEFORE_APPLY
#define MAY_SERVE (barrier != NO_BARRIER)
#else
#define MAY_SERVE (appliedCount[0] >= barrier)
#endif

/* This process moves only to report a violation, which keeps the state space small. */
active proctype Reader() {
end:
	d_step { MAY_SERVE && appliedCount[0] < requiredCount -> freshRead = false; assert(freshRead) }
}

init {
	byte m, p;
	atomic {
		for (m : 0 .. MEMBERS - 1) {
			for (p : 0 .. POSITIONS - 1) {
				run Position(m, p)
			}
		}
	}
	/* When nothing more can happen, the live member has applied every entry, despite any hole. */
	atomic { timeout -> progress = (appliedCount[0] == knownEnd[0]); assert(progress) }
}
