/*
 * Reads of a follower, which are confirmed through a chain of parents. Each member treats
 * a request as a read of its own, and asks the next member in turn. The three members form a
 * ring, which covers a chain and the cycle that disagreeing views can form.
 * Any member may also use evidence from the store:
 * prober.pml shows that it covers the writes acknowledged before it.
 *
 * Messages may be lost, late or repeated. A member's committed position may lag.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define MEMBERS 3
#define POSITIONS 1
#define NONE 255

byte acknowledgedCount;
/* Member 0 has one read, which arrived when requiredCount positions were acknowledged. */
byte requiredCount = NONE;

/* Each member has up to two epochs, and sends one request for each. Request r belongs to member r / 2. */
#define REQUESTS (2 * MEMBERS)
byte sealedCount[MEMBERS];
/* The lowest position that is proven for the epoch of each request. */
byte proof[REQUESTS] = NONE;
/* The request of the receiver whose epoch holds this request as a reader. */
byte readerEpoch[REQUESTS] = NONE;
byte readEpoch = NONE;

hidden byte freshRead;

active proctype Store() {
end:
	do
	:: d_step { acknowledgedCount < POSITIONS -> acknowledgedCount++ }
	:: d_step { requiredCount == NONE && sealedCount[0] < 2 -> requiredCount = acknowledgedCount; readEpoch = sealedCount[0] }
	:: d_step { readEpoch != NONE && proof[readEpoch] < requiredCount -> freshRead = false; assert(freshRead) }
	od
}

#ifdef BUG_READER_JOINS_SEALED_EPOCH
#define OPEN_EPOCH(member) (2 * (member) + (sealedCount[member] > 0 -> sealedCount[member] - 1 : 0))
#else
#define OPEN_EPOCH(member) (2 * (member) + sealedCount[member])
#endif
#define ARRIVE(member) d_step { readerEpoch[id] == NONE && sealedCount[member] < 2 -> readerEpoch[id] = OPEN_EPOCH(member) }

proctype Request(byte id) {
	/* The epoch is sealed before the request or a probe is sent. */
end_unsealed:
	d_step { sealedCount[id / 2] == id % 2 -> sealedCount[id / 2]++ };
end:
	do
	:: d_step { acknowledgedCount < proof[id] -> proof[id] = acknowledgedCount }
	:: ARRIVE((id / 2 + 1) % MEMBERS)
	:: d_step { readerEpoch[id] != NONE && proof[readerEpoch[id]] < proof[id] -> proof[id] = proof[readerEpoch[id]] }
#ifdef BUG_ANSWER_WITH_COMMITTED_POSITION
	:: d_step { readerEpoch[id] != NONE && proof[id] > 0 -> proof[id] = 0 }
#endif
	od
}

init {
	atomic { run Request(0); run Request(1); run Request(2); run Request(3); run Request(4); run Request(5) }
}
