/*
 * A committed entry that an operator deletes, under a pin.
 *
 * The cluster writes pipelined entries, each of which names the length of the
 * log that its claimant knew, or nothing in format version 1. One member starts
 * beside it, serves one read and may claim. It may also pause, which expires its
 * check of the tail. A faulty witness may report any position to it.
 *
 * The assumptions are those of docs/guarantees.md: when the entry is deleted, a
 * later entry or a checkpoint proves it, and the member either has the entry, or
 * has sent neither a request of it nor the survey that it will rely on.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define POSITIONS 3
#define WINDOW 2
#define NONE 255

/* An object holds 1 plus the length that it names. */
#define VACANT 0
#define PLAIN 1
byte store[POSITIONS];
bool wasStored[POSITIONS];
byte committedCount;  /* The true length of the gapless prefix. */
byte checkpointCount; /* The length that a verified checkpoint covers. */
byte deleted = NONE;

#ifdef BUG_LATER_ENTRY_IS_PROOF
#define WINDOW_PROOF(p) p
#elif defined(BUG_NARROWER_WINDOW)
#define WINDOW_PROOF(p) (p + 2 > WINDOW -> p + 2 - WINDOW : 0)
#else
#define WINDOW_PROOF(p) (p + 1 > WINDOW -> p + 1 - WINDOW : 0)
#endif
#define PROOF(p) (store[p] == VACANT -> 0 : (store[p] == PLAIN -> WINDOW_PROOF(p) : store[p] - 1))
#define IS_PROVEN(p) (checkpointCount > p || PROOF(1) > p || PROOF(2) > p)

/* The member. */
byte appliedCount, provenCount, reportedCount;
bool isSurveying, isVerified, isStopped;
byte requiredCount = NONE; /* committedCount when the read arrived. */
byte barrier = NONE;
byte claimed = NONE;       /* The position of its PUT in flight. */

bool mayProve;             /* A 404 to its GET in flight would release the read. */

hidden byte neverFilled, freshRead, noFalseAlarm;

inline create(p, object) {
	neverFilled = (p != deleted);
	assert(neverFilled);
	store[p] = object;
	wasStored[p] = true;
	do
	:: committedCount < POSITIONS && wasStored[committedCount] -> committedCount++
	:: else -> break
	od;
	skip
}

#define ADD_PROOF(count) provenCount = (count > provenCount -> count : provenCount)

/* The other members have seen every entry. A PUT may land long after its claimant's knowledge. */
active [POSITIONS] proctype Cluster() {
	byte knownCount;
end:
	atomic {
		_pid < committedCount + WINDOW ->
#ifdef BUG_NAME_OPEN_POSITION
		knownCount = _pid
#else
		knownCount = committedCount
#endif
	};
	atomic {
		if
		:: !wasStored[_pid] -> create(_pid, 1 + knownCount)
		:: !wasStored[_pid] -> create(_pid, PLAIN)
		:: true
		fi;
		knownCount = 0
	}
}

#define MAY_DELETE(p) (p < committedCount && claimed != p && (p < appliedCount || !isVerified && !isSurveying && !mayProve))
#define DELETE(p) atomic { deleted == NONE && MAY_DELETE(p) && IS_PROVEN(p) -> store[p] = VACANT; deleted = p }

active proctype Environment() {
end:
	do
	:: DELETE(0) :: DELETE(1) :: DELETE(2)
	:: d_step { checkpointCount == 0 && committedCount > 0 -> checkpointCount = committedCount }
	:: d_step { requiredCount == NONE -> requiredCount = committedCount }
	/* A faulty peer or record. It is refuted after some time. */
	:: d_step {
		reportedCount == 0 -> reportedCount = POSITIONS;
#ifdef BUG_REPORT_IS_PROOF
		ADD_PROOF(reportedCount)
#endif
	}
	:: d_step { reportedCount != 0 -> reportedCount = 0 }
	od
}

/* The survey reads the objects one at a time. */
active proctype Survey() {
	byte p;
end:
	do
	:: d_step { !isVerified -> isSurveying = true; p = 0 };
		do
		:: d_step { p < POSITIONS -> ADD_PROOF(PROOF(p)); p++ }
		:: p == POSITIONS -> break
		od;
		atomic {
#ifndef BUG_IGNORE_CHECKPOINTS
			ADD_PROOF(checkpointCount);
#endif
			isSurveying = false; isVerified = true; p = 0
		}
#ifdef BUG_TRUST_TAIL_AFTER_PAUSE
	:: d_step { isVerified && deleted == NONE && appliedCount == 0 && claimed != 0 && !mayProve && IS_PROVEN(0) -> store[0] = VACANT; deleted = 0 }
#else
	:: d_step { isVerified -> isVerified = false }
#endif
	od
}

#ifdef BUG_PROBE_BEFORE_SURVEY
#define TRUSTS_TAIL true
#else
#define TRUSTS_TAIL isVerified
#endif
#ifdef BUG_PROOF_AFTER_REQUEST
#define WAS_PROVEN (appliedCount < provenCount)
#else
#define WAS_PROVEN wasProven
#endif

/* One GET of the next position at a time. */
active proctype Fetch() {
	bool wasProven, isVacant;
end:
	do
	:: d_step {
		!isStopped && appliedCount < POSITIONS ->
		wasProven = (appliedCount < provenCount);
#ifdef BUG_MISSING_ENTRY_IS_TAIL
		mayProve = TRUSTS_TAIL && requiredCount != NONE
#else
		mayProve = TRUSTS_TAIL && requiredCount != NONE && !wasProven && appliedCount >= reportedCount
#endif
	};
		d_step { isVacant = (store[appliedCount] == VACANT) };
		d_step {
			if
			:: !isVacant -> appliedCount++
			:: isVacant && mayProve -> barrier = (appliedCount < barrier -> appliedCount : barrier)
			:: isVacant && !mayProve && WAS_PROVEN ->
				isStopped = true;
				noFalseAlarm = (deleted == appliedCount);
				assert(noFalseAlarm)
			:: else
			fi;
			wasProven = false; mayProve = false; isVacant = false
		}
	od
}

#ifdef BUG_CLAIM_BEFORE_SURVEY
#define MAY_CLAIM (appliedCount >= provenCount)
#elif defined(BUG_CLAIM_PROVEN_POSITION)
#define MAY_CLAIM isVerified
#else
#define MAY_CLAIM (isVerified && appliedCount >= provenCount)
#endif

active proctype Claim() {
end:
	d_step { !isStopped && appliedCount < POSITIONS && MAY_CLAIM -> claimed = appliedCount };
	d_step {
		if
		:: store[claimed] == VACANT -> create(claimed, 1 + claimed)
		:: else
		fi;
		claimed = NONE
	}
}

active proctype Reader() {
end:
	d_step { barrier != NONE && appliedCount >= barrier && appliedCount < requiredCount -> freshRead = false; assert(freshRead) }
}
