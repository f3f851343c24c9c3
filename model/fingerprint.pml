/*
 * Identification of the winning claim by an object's first 75 bytes, its
 * fingerprint: the claimant's member ID, the timestamp and the first batch ID.
 *
 * Three processes claim one position, three times each. Processes 0 and 1 have the
 * same member ID, and one may be a memory snapshot of the other. Any PUT may
 * land, at any time. A claim that is broadcast as a candidate is taken for the
 * stored entry by whoever reads an equal fingerprint.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define PROCESSES 3
#define MEMBER_ID(process) (process == 2 -> 1 : 0)

/* The first batch is a token, or a batch of records. A snapshot repeats the IDs of those. */
#define RECORDS 3
#ifdef BUG_SEQUENTIAL_TOKEN_ID
#define TOKEN(process) (process == 2 -> 2 : 0)
#else
#define TOKEN(process) process
#endif

/* A parent passes all tokens to its followers, which never claim those. */
#ifdef BUG_PROPOSE_TO_OWN_MEMBER_ID
#define HAS_TOKEN(process, owner) true
#else
#define HAS_TOKEN(process, owner) (owner == process || MEMBER_ID(owner) != MEMBER_ID(process))
#endif

/* An entry is a fingerprint, and one bit for all later bytes. 0 is a vacancy. */
#define ENTRY(claimant, timestamp, firstBatch, rest) (64 | claimant << 5 | timestamp << 3 | firstBatch << 1 | rest)
#ifdef BUG_IGNORE_CLAIMANT
#define FINGERPRINT(entry) (entry >> 1 & 15)
#else
#define FINGERPRINT(entry) (entry >> 1)
#endif

byte store;
byte candidate[PROCESSES];
hidden byte agreement;

#ifdef BUG_CANDIDATE_WITHOUT_OWN_TOKEN
#define STARTS_CANDIDATE true
#else
#define STARTS_CANDIDATE (firstBatch == TOKEN(_pid))
#endif
#ifdef BUG_RETRY_IS_CANDIDATE
#define MAY_BE_CANDIDATE true
#else
#define MAY_BE_CANDIDATE (attemptCount == 0)
#endif

active [PROCESSES] proctype Claimant() {
	byte attemptCount, firstTimestamp, timestamp, firstBatch, rest, entry;
end:
	do
	:: atomic {
		attemptCount < 3 ->
		if :: timestamp = 0 :: timestamp = 1 fi;
		if :: rest = 0 :: rest = 1 fi;
		if
		:: firstBatch = RECORDS
		:: HAS_TOKEN(_pid, 0) -> firstBatch = TOKEN(0)
		:: HAS_TOKEN(_pid, 1) -> firstBatch = TOKEN(1)
		:: HAS_TOKEN(_pid, 2) -> firstBatch = TOKEN(2)
		fi;
		if
		:: attemptCount == 0 -> firstTimestamp = timestamp
#ifndef BUG_RETRY_KEEPS_TIMESTAMP
		:: attemptCount > 0 && timestamp == firstTimestamp -> timestamp++
#endif
		:: else
		fi;
		entry = ENTRY(MEMBER_ID(_pid), timestamp, firstBatch, rest);
		if
		:: MAY_BE_CANDIDATE && STARTS_CANDIDATE -> candidate[_pid] = entry
		:: else
		fi;
		/* Which PUT lands first is free, so deciding it when the PUT is sent loses no outcome. */
		if
		:: store == 0 -> store = entry
		:: true
		fi;
		attemptCount++;
		timestamp = 0; firstBatch = 0; rest = 0; entry = 0
	}
	od
}

#define IS_MISTAKEN(process) (candidate[process] != 0 && FINGERPRINT(candidate[process]) == FINGERPRINT(store) && candidate[process] != store)

active proctype Reader() {
end:
	d_step { store != 0 && (IS_MISTAKEN(0) || IS_MISTAKEN(1) || IS_MISTAKEN(2)) -> agreement = false; assert(agreement) }
}
