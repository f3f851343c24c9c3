/*
 * A prefix that is deleted and initialised again under a running member.
 *
 * Member 0 belongs to the old cluster, and members 1 and 2 to the new one. All claim
 * the same two positions. An entry of another cluster, a stray, counts as empty
 * once a later read of cluster.json has named the member's own cluster.
 *
 * Each "#ifdef BUG_..." drops one rule. check.sh expects a violation for each.
 */

#define POSITIONS 2
#define OLD 1
#define NEW 2
#define CLUSTER(member) (member == 0 -> OLD : NEW)
/* An object is its claimant plus 1, and 0 is a vacancy. */
#define CLUSTER_OF(object) (object == 1 -> OLD : NEW)
#define EMPTY_ENTRY 9

byte identity = OLD;
byte objects[POSITIONS];
/* The entries that the new cluster has applied. */
byte applied[POSITIONS];
bool agreement = true, oldMemberStops = true, newClusterContinues = true;

active proctype operator() {
	atomic { identity = 0; objects[0] = 0; objects[1] = 0 }
	identity = NEW
}

active [3] proctype member() {
	byte self = _pid - 1, position, object;
	bool isConfirmed;
	(identity == CLUSTER(self));
	do
	:: position == POSITIONS -> break
	:: else ->
#ifdef BUG_READ_IDENTITY_FIRST
		isConfirmed = (identity == CLUSTER(self));
#endif
		atomic {
			if
			:: objects[position] == 0 -> objects[position] = self + 1
			:: else
			fi;
			object = objects[position]
		}
		if
		:: CLUSTER_OF(object) == CLUSTER(self)
		:: else ->
#if defined(BUG_STRAY_WITHOUT_IDENTITY_CHECK)
			isConfirmed = true;
#elif defined(BUG_STOP_AT_STRAY)
			isConfirmed = false;
#elif !defined(BUG_READ_IDENTITY_FIRST)
			isConfirmed = (identity == CLUSTER(self));
#endif
			atomic {
				oldMemberStops = (self != 0 || !isConfirmed);
				newClusterContinues = (self == 0 || isConfirmed);
				assert(oldMemberStops);
				assert(newClusterContinues)
			}
			if
			:: !isConfirmed -> break
			:: else -> object = EMPTY_ENTRY
			fi;
#ifdef BUG_DELETE_STRAY
			objects[position] = 0
#endif
		fi;
		atomic {
			if
			:: self != 0 ->
				agreement = (applied[position] == 0 || applied[position] == object);
				assert(agreement);
				applied[position] = object
			:: else
			fi;
			position++; object = 0; isConfirmed = false
		}
	od
}
