/*
 * The proof that two peers use the same live prefix.
 *
 * Processes 0 and 1 use the original prefix, and process 2 a copy of it. One-way
 * replication brings any object of the original to the copy, at any time, which
 * includes a copy that is taken once. Two processes are linked if each finds the
 * other's challenge, or if both were linked to a common process.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define PROCESSES 3
#define PREFIX(process) (process == 2 -> 1 : 0)
#define PAIR(first, second) (first * PROCESSES + second)

/* One bit for each process's challenge, in each prefix. */
byte challenges[2];
bool hasFound[PROCESSES * PROCESSES];
bool isLinked[PROCESSES * PROCESSES];
bool samePrefix = true;

#ifdef BUG_CHALLENGE_IS_MEMBER_RECORD
/* The copy's process has the name of process 1, so both write one key. */
#define KEY(process) (process == 2 -> 1 : process)
#else
#define KEY(process) process
#endif

#ifdef BUG_ONE_DIRECTION
#define IS_PROVEN(self, peer) hasFound[PAIR(self, peer)]
#else
#define IS_PROVEN(self, peer) (hasFound[PAIR(self, peer)] && hasFound[PAIR(peer, self)])
#endif

#ifdef BUG_INTRODUCE_UNPROVEN_PEER
#define KNOWS(self, other) hasFound[PAIR(self, other)]
#else
#define KNOWS(self, other) isLinked[PAIR(self, other)]
#endif

active proctype environment() {
	byte self, peer, common;
	do
	:: atomic {
		select (self : 0 .. PROCESSES - 1);
		select (peer : 0 .. PROCESSES - 1);
		select (common : 0 .. PROCESSES - 1);
		if
		:: challenges[PREFIX(self)] = challenges[PREFIX(self)] | 1 << KEY(self)
		:: challenges[1] = challenges[1] | challenges[0] & 1 << self
		:: challenges[PREFIX(self)] = challenges[PREFIX(self)] & ~(1 << KEY(self))
		:: self != peer && challenges[PREFIX(self)] & 1 << KEY(peer) -> hasFound[PAIR(self, peer)] = true
		:: self != peer && (IS_PROVEN(self, peer) || KNOWS(self, common) && KNOWS(peer, common)) ->
			isLinked[PAIR(self, peer)] = true;
			samePrefix = (PREFIX(self) == PREFIX(peer));
			assert(samePrefix)
		fi;
		self = 0; peer = 0; common = 0
	}
	od
}
