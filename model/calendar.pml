/*
 * A wrong date of the store, and its correction.
 *
 * Entries carry any date. Log time is the maximum of date plus offset, and a
 * correction raises the offset. One batch and one request ID are sent again and
 * again. Each is remembered until it expires or the floor passes it.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define MAX_DATE 5
#define MAX_OFFSET 6
#define WINDOW 1
#define BATCH_EXPIRY 2
#define REQUEST_TIMESTAMP 2
#define DATE (logTime - offset)

#ifdef BUG_FORGET_EVICTED_SPANS
#define IS_IN_EVICTED_SPAN false
#else
#define IS_IN_EVICTED_SPAN isRequestEvicted
#endif

short logTime, offset, floor;
bool isBatchRemembered, isRequestRemembered, isRequestEvicted;
byte batchCount, requestCount;
bool atMostOnce = true;

active proctype log() {
	short date;
	do
	:: atomic {
		select (date : 0 .. MAX_DATE);
		logTime = (date + offset > logTime -> date + offset : logTime);
		floor = (DATE - WINDOW > floor -> DATE - WINDOW : floor);
		isBatchRemembered = isBatchRemembered && BATCH_EXPIRY >= logTime;
		isRequestEvicted = isRequestEvicted || isRequestRemembered && REQUEST_TIMESTAMP < floor;
		isRequestRemembered = isRequestRemembered && REQUEST_TIMESTAMP >= floor;
		if
		:: BATCH_EXPIRY >= logTime && !isBatchRemembered -> isBatchRemembered = true; batchCount++
		:: REQUEST_TIMESTAMP >= floor && REQUEST_TIMESTAMP <= DATE + WINDOW && !isRequestRemembered && !IS_IN_EVICTED_SPAN ->
			isRequestRemembered = true; requestCount++
		:: date < DATE && logTime - date <= MAX_OFFSET ->
#ifdef BUG_LOWER_LOG_TIME
			logTime = date;
#else
			offset = logTime - date;
#endif
			floor = (DATE - WINDOW < floor -> DATE - WINDOW : floor)
		:: skip
		fi;
		atMostOnce = (batchCount <= 1 && requestCount <= 1);
		assert(atMostOnce);
		date = 0
	}
	od
}
