/*
 * Wrong dates of the store, and the age clock.
 *
 * Entries carry any date, and real time passes independently of it. Log time never
 * moves back, and may resume from a lower date at any entry. Two members propose
 * ticks, which commit after any delay. One batch and one request ID are sent again
 * and again. The cluster may be restored from a backup, at any date.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define MAX_DATE 5
#define MAX_OFFSET 4
#define MAX_TIME 4
#define WINDOW 2
#define BATCH_EXPIRY 2
#define REQUEST_TIMESTAMP 2
#define MEMBER_COUNT 2
#define NONE 255

#define IS_TOO_OLD (REQUEST_TIMESTAMP < date - WINDOW)

#ifdef BUG_FORGET_EVICTED_SPANS
#define IS_IN_EVICTED_SPAN false
#else
#define IS_IN_EVICTED_SPAN isRequestEvicted
#endif

#ifdef BUG_EVICT_BY_DATE
#define HAS_AGED true
#else
#define HAS_AGED (requestStartAge != NONE && age - requestStartAge >= WINDOW)
#endif

byte realTime, logTime, offset;
/* tickTime is the real time at which the last tick committed. */
byte age, tickTime;
/* elapsed holds each member's tick in flight. isStale is set once another has committed since its proposal. */
byte elapsed[MEMBER_COUNT] = NONE;
bool isStale[MEMBER_COUNT];
bool isBatchRemembered, isRequestRemembered, isRequestEvicted;
byte requestTime, requestStartAge = NONE;
byte batchCount, requestCount;
bool atMostOnce = true, keepsResponse = true;

inline commitTick(member) {
	if
#ifndef BUG_COUNT_STALE_TICK
	:: isStale[member] -> skip
#endif
	:: else ->
		age = age + elapsed[member];
		tickTime = realTime;
		isStale[1 - member] = (elapsed[1 - member] != NONE);
		requestStartAge = (isRequestRemembered && requestStartAge == NONE -> age : requestStartAge)
	fi;
	elapsed[member] = NONE;
	isStale[member] = false
}

active proctype log() {
	short date;
	do
	:: d_step { realTime < MAX_TIME -> realTime++ }
	:: d_step { elapsed[0] == NONE -> elapsed[0] = realTime - tickTime }
	:: d_step { elapsed[1] == NONE -> elapsed[1] = realTime - tickTime }
	:: atomic {
		select (date : 0 .. MAX_DATE);
		logTime = (date + offset > logTime -> date + offset : logTime);
		isBatchRemembered = isBatchRemembered && BATCH_EXPIRY >= logTime;
		if
		:: isRequestRemembered && IS_TOO_OLD && HAS_AGED ->
			isRequestRemembered = false;
			isRequestEvicted = true;
			keepsResponse = (realTime - requestTime >= WINDOW)
		:: else
		fi;
		if
		:: BATCH_EXPIRY >= logTime && !isBatchRemembered -> isBatchRemembered = true; batchCount++
		:: !IS_TOO_OLD && REQUEST_TIMESTAMP <= date + WINDOW && !isRequestRemembered && !IS_IN_EVICTED_SPAN ->
#ifdef BUG_AGE_FROM_PREVIOUS_TICK
			requestStartAge = age;
#endif
			isRequestRemembered = true; requestTime = realTime; requestCount++
		:: elapsed[0] != NONE -> commitTick(0)
		:: elapsed[1] != NONE -> commitTick(1)
		:: date + offset < logTime && logTime - date <= MAX_OFFSET ->
#ifdef BUG_LOWER_LOG_TIME
			logTime = date
#else
			offset = logTime - date
#endif
		:: isRequestRemembered -> /* A restore. The backup has a span instead of the record. */
			isRequestRemembered = false;
#ifdef BUG_LIMIT_SPANS_TO_RESTORE_DATE
			isRequestEvicted = (REQUEST_TIMESTAMP <= date)
#else
			isRequestEvicted = true
#endif
		:: skip
		fi;
		atMostOnce = (batchCount <= 1 && requestCount <= 1);
		assert(atMostOnce);
		assert(keepsResponse);
		date = 0
	}
	od
}
