/*
 * Pins, tombstones and deletion of one segment, with two members and two
 * collectors. Segments share no objects, so one stands for all.
 *
 * Every mutation may succeed with or without a response, or time out and land
 * at any later time, also after its sender has crashed. The property is
 * what log.pml assumes of the store: an object that a member trusts is
 * the first one ever stored at its position, and a 404 that it trusts means
 * that the position was never occupied. A member announces only what it
 * trusts, so the receiver of an announcement needs no pin.
 *
 * A process may start at any time on a copy of a member's data directory, and
 * cannot tell whether that member still runs. Markers are written concurrently,
 * so a later segment may have one while this segment has none.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define MEMBERS 2
#define COLLECTORS 2
#ifndef POSITIONS
#define POSITIONS 2
#endif
#define PIN_ATTEMPTS (m == 0 -> 2 : 1)

#define VACANT 0
#define TOMBSTONE 7
#define ENTRY_OF(m) (m + 1)

byte store[POSITIONS];
byte firstObject[POSITIONS]; /* Ghost variable. */
byte pins;                   /* A set of pin IDs. */
bool isRetired;              /* This segment has its marker. */
bool hasLaterMarker;
byte startedPins;            /* Ghost variable: the pin IDs that a data directory could hold. */

/* Requests that timed out and may still land. */
byte latePinPuts, latePinDeletes;
bool lateRetirement;
byte lateCreates[POSITIONS]; /* A set of members. */
bool lateTombstone[POSITIONS], lateDelete[POSITIONS];

/* The property is a variable so that a violation prints its name. */
hidden byte immutability;

inline trustObject(p, object) {
	immutability = (object == firstObject[p]);
	assert(immutability)
}

inline createObject(p, object) {
	store[p] = object;
	firstObject[p] = (firstObject[p] == VACANT -> object : firstObject[p])
}

inline choosePosition(p) {
	if
	:: p = 0
#if POSITIONS > 1
	:: p = 1
#endif
	fi
}

#ifdef BUG_REUSE_PIN_ID
#define PIN (1 << (m * 2))
#else
#define PIN (1 << (m * 2 + attempt))
#endif

proctype Member(byte m) {
	byte attempt, p;

acquire:
#ifdef BUG_RELEASE_RECORDED_PINS
	startedPins = startedPins | PIN;
#endif
	if
	:: atomic { attempt < PIN_ATTEMPTS -> pins = pins | PIN }
	:: atomic {
		attempt < PIN_ATTEMPTS -> latePinPuts = latePinPuts | PIN;
#ifndef BUG_UNCONFIRMED_PIN
		goto release
#endif
	}
	:: goto done
	fi;
#ifndef BUG_SKIP_RETIREMENT_CHECK
	if
	:: isRetired -> goto release
	:: else
	fi;
#endif

	/* The pin is valid. It is held until the response, so a request and its response are one step. */
	do
	:: atomic {
		choosePosition(p);
		if
		:: store[p] == VACANT -> /* Create returns 200. */
			createObject(p, ENTRY_OF(m));
			trustObject(p, ENTRY_OF(m))
		:: store[p] == VACANT -> /* GET returns NoSuchKey. */
			trustObject(p, VACANT)
		:: store[p] != VACANT && store[p] != TOMBSTONE -> trustObject(p, store[p])
		:: store[p] == TOMBSTONE ->
#ifdef BUG_TOMBSTONE_AS_ENTRY
			trustObject(p, store[p]);
#endif
			p = 0;
			break
		:: lateCreates[p] = lateCreates[p] | (1 << m)
		fi;
		p = 0
	}
#ifdef BUG_RELEASE_BEFORE_RESPONSE
	:: pins = pins & ~PIN
#endif
	:: break
	:: goto done /* A wiped member never releases its pin. */
	od;

release:
	atomic { latePinDeletes = latePinDeletes | PIN; attempt++; goto acquire }
done:
	attempt = 0
}

active [COLLECTORS] proctype Collector() {
	bool sawPins;
	byte p;

	/* A checkpoint covers the segment. */
end:
	firstObject[0] != VACANT && firstObject[POSITIONS - 1] != VACANT;
#ifdef BUG_LIST_BEFORE_RETIREMENT
	sawPins = (pins != 0);
#endif
	do
	:: isRetired = true; break
	:: hasLaterMarker = true
#ifdef BUG_LATER_MARKER_PERMITS_CLEARING
	:: hasLaterMarker -> break
#endif
	:: lateRetirement = true;
#ifdef BUG_UNCONFIRMED_RETIREMENT
		break
#endif
	od;
#if !defined(BUG_LIST_BEFORE_RETIREMENT) && !defined(BUG_IGNORE_PINS)
	sawPins = (pins != 0);
#endif
	atomic {
		for (p : 0 .. POSITIONS - 1) {
			if
			:: sawPins -> lateTombstone[p] = true
			:: else -> lateDelete[p] = true
			fi
		}
		sawPins = false;
		p = 0
	}
#ifdef BUG_DELETE_RETIREMENT_MARKER
	isRetired = false
#endif
}

/* A process on a copied directory takes pins of its own, like any other Member, and deletes no others. */
#ifdef BUG_RELEASE_RECORDED_PINS
active proctype Clone() {
	latePinDeletes = latePinDeletes | startedPins
}
#endif

#define LAND_PIN_PUT(pin) d_step { latePinPuts & pin -> latePinPuts = latePinPuts & ~pin; pins = pins | pin }
#define LAND_PIN_DELETE(pin) d_step { latePinDeletes & pin -> latePinDeletes = latePinDeletes & ~pin; pins = pins & ~pin }

active proctype LatePinRequests() {
end:
	do
	:: LAND_PIN_PUT(1) :: LAND_PIN_PUT(2) :: LAND_PIN_PUT(4)
	:: LAND_PIN_DELETE(1) :: LAND_PIN_DELETE(2) :: LAND_PIN_DELETE(4)
	:: d_step { lateRetirement -> lateRetirement = false; isRetired = true }
	od
}

/* The flags stay set, so each kind of request may land any number of times. */
proctype LateLogRequests(byte p) {
end:
	do
	:: d_step { (lateCreates[p] & 1) && store[p] == VACANT -> createObject(p, ENTRY_OF(0)) }
	:: d_step { (lateCreates[p] & 2) && store[p] == VACANT -> createObject(p, ENTRY_OF(1)) }
	:: d_step { lateTombstone[p] -> store[p] = TOMBSTONE }
	:: d_step { lateDelete[p] -> store[p] = VACANT }
	od
}

init {
	byte index;
	atomic {
		for (index : 0 .. MEMBERS - 1) { run Member(index) }
		for (index : 0 .. POSITIONS - 1) { run LateLogRequests(index) }
	}
}
