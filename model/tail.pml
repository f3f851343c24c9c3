/*
 * The age of the tail check, with requests and responses of any delay.
 *
 * Others commit an entry and a later one that names it. An operator may delete the first once it is
 * older than TIMEOUT, but not while a PUT of it is in flight, so a claim is one step. One member
 * sends concurrent GETs and listings, serves one read and may claim. A survey is a listing here.
 * The operator may instead delete the whole prefix, as after a move. Only a read of cluster.json shows that.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define TIMEOUT 2
#define REQUESTS 3
mtype = { VACANT, STORED, DELETED };

mtype entry = VACANT;
byte entryAge, seenAge, requestAge[REQUESTS];
bool isVerified, knowsEntry;
bool hasIdentity = true;
bool hasRead, readNeedsEntry;
bool staysVerified[REQUESTS]; /* The tail check has held since the request. */

hidden byte neverFilled, freshRead;

#define ADVANCE(age) age = (age > TIMEOUT -> age : age + 1)

#ifdef BUG_DATE_BY_ARRIVAL
#define SIGHT_AGE 0
#else
#define SIGHT_AGE requestAge[_pid]
#endif
#ifdef BUG_OLD_LISTING_VERIFIES
#define LISTING_AGE 0
#else
#define LISTING_AGE requestAge[_pid]
#endif
#ifdef BUG_IGNORE_GAP
#define SHOWS_TAIL (answer == VACANT || answer == DELETED)
#else
#define SHOWS_TAIL (answer == VACANT)
#endif

inline releaseRead(isReleased) {
	freshRead = !(isReleased && readNeedsEntry && !knowsEntry);
	assert(freshRead)
}

inline renewTailCheck(age) {
	if
	:: age <= TIMEOUT && (!isVerified || age < seenAge) -> isVerified = true; seenAge = age
	:: else
	fi
}

active [REQUESTS] proctype Request() {
	bool isListing, followsRead;
	mtype answer;
end:
	do
	:: atomic {
		if
		:: isListing = true
		:: isListing = false
		fi;
		requestAge[_pid] = 0; staysVerified[_pid] = isVerified; followsRead = hasRead
	};
#ifdef BUG_CHECK_IDENTITY_BEFORE_LISTING
		!isListing || hasIdentity;
#endif
		answer = (entry == DELETED && (!isListing || !hasIdentity) -> VACANT : entry);
#ifndef BUG_CHECK_IDENTITY_BEFORE_LISTING
		!isListing || hasIdentity;
#endif
		d_step {
			if
			:: answer == STORED -> knowsEntry = true
			:: isListing && SHOWS_TAIL ->
				renewTailCheck(LISTING_AGE)
			:: !isListing && answer == VACANT && isVerified ->
				releaseRead(followsRead && staysVerified[_pid]);
				renewTailCheck(SIGHT_AGE)
			:: else
			fi;
			isListing = false; followsRead = false; answer = 0; staysVerified[_pid] = false; requestAge[_pid] = TIMEOUT + 1
		}
	od
}

active proctype Environment() {
	byte index;
end:
	do
	:: d_step { entry == VACANT -> entry = STORED; entryAge = 0 }
	:: d_step { entry == STORED && entryAge > TIMEOUT -> entry = DELETED }
	:: d_step { entry == STORED && entryAge > TIMEOUT -> entry = DELETED; hasIdentity = false }
	:: d_step { !hasRead -> hasRead = true; readNeedsEntry = (entry != VACANT) }
	:: d_step { isVerified && !knowsEntry -> neverFilled = (entry != DELETED); assert(neverFilled) }
	:: d_step {
		ADVANCE(entryAge); ADVANCE(seenAge);
		isVerified = isVerified && seenAge <= TIMEOUT;
		for (index : 0 .. REQUESTS - 1) {
			ADVANCE(requestAge[index]);
			staysVerified[index] = staysVerified[index] && isVerified
		}
		index = 0
	}
	od
}
