package historycheck

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"sort"
	"time"
)

// LockHistory is the record of the Lock and Election services. A candidate for
// the lock or election NAME has the key NAME/LEASE.
type LockHistory struct {
	// Watches cover all candidates.
	Watches    []Watch
	Ownerships []Ownership `json:"Tenures"`
	// LeaderReads holds the responses to Leader, and LeaderStreams those of each call of Observe.
	LeaderReads   []LeaderRead
	LeaderStreams [][]LeaderRead
	Abandonments  []Abandonment
}

// Abandonment is a candidate whose calls have all failed while another owned
// the lock, on members that then kept running. Its lease has not ended.
type Abandonment struct {
	Key string
	// Revision is of a read after the members had time to clean up.
	Revision int64
}

// Ownership is the result of a successful Lock or Campaign.
type Ownership struct {
	Key string
	// Acquisition is the successful call, and Revision is from its response.
	Acquisition Interval
	Revision    int64
	// Token is the create revision of Key that the client was told, or 0.
	Token int64
	// EndTime is the call of the release, or the earliest time at which the lease may expire.
	EndTime time.Duration
	Writes  []FencedWrite
}

// FencedWrite is a proclamation, or a transaction that compares the token.
type FencedWrite struct {
	Interval
	IsAccepted bool
	// Revision is 0 for a refused proclamation, which has no header.
	Revision int64
}

// LeaderRead names the leader of the election Name at Revision.
type LeaderRead struct {
	Name string
	Interval
	Revision int64
	Leader   KeyValue
}

// ownerChange has the oldest candidate of one name from revision on.
type ownerChange struct {
	revision int64
	owner    KeyValue
}

// ownerLog has the changes of each name in revision order.
type ownerLog map[string][]ownerChange

func buildOwnerLog(log *eventLog) ownerLog {
	owners, candidatesByName := ownerLog{}, map[string]map[string]KeyValue{}
	for _, event := range log.events {
		name := path.Dir(event.Key)
		if candidatesByName[name] == nil {
			candidatesByName[name] = map[string]KeyValue{}
		}
		candidates := candidatesByName[name]
		if candidates[event.Key] = event.KeyValue; event.isDeletion() {
			delete(candidates, event.Key)
		}
		change := ownerChange{revision: event.ModRevision}
		if len(candidates) > 0 {
			change.owner = slices.MinFunc(slices.Collect(maps.Values(candidates)), func(a, b KeyValue) int { return cmp.Compare(a.CreateRevision, b.CreateRevision) })
		}
		owners[name] = append(owners[name], change)
	}
	return owners
}

func (l ownerLog) getOwner(name string, revision int64) KeyValue {
	changes := l[name]
	if count := sort.Search(len(changes), func(index int) bool { return changes[index].revision > revision }); count > 0 {
		return changes[count-1].owner
	}
	return KeyValue{}
}

// checkMutualExclusion requires each holder to be the oldest candidate at its
// revision, and to keep its key and the lock until it releases it or its lease may end.
func checkMutualExclusion(r *resolution, report reportFunc) {
	holders := map[string]Ownership{}
	for _, ownership := range slices.SortedFunc(slices.Values(r.Locks.Ownerships), func(a, b Ownership) int { return cmp.Compare(a.Acquisition.End, b.Acquisition.End) }) {
		name := path.Dir(ownership.Key)
		if owner := r.owners.getOwner(name, ownership.Revision); owner.Key != ownership.Key {
			report("the oldest candidate was %+v at the revision of %+v", owner, ownership)
		}
		events := r.lockLog.eventsByKey[ownership.Key]
		for _, event := range events[countUpTo(events, ownership.Revision):] {
			if event.isDeletion() && event.firstDeliveryTime < ownership.EndTime {
				report("revision %d deleted the key of %+v before %v", event.ModRevision, ownership, event.firstDeliveryTime)
			}
		}
		// A response may arrive after the lease has ended.
		if ownership.Acquisition.End >= ownership.EndTime {
			continue
		}
		if holder := holders[name]; ownership.Acquisition.End < holder.EndTime {
			report("%+v began during %+v", ownership, holder)
		}
		holders[name] = ownership
	}
}

// checkAbandonments requires that a failed call leaves no key behind, which would become the owner.
func checkAbandonments(r *resolution, report reportFunc) {
	for _, abandonment := range r.Locks.Abandonments {
		if left := r.lockLog.getKeyValue(abandonment.Key, abandonment.Revision); left.Version != 0 {
			report("all calls had failed, but %+v existed at revision %d", left, abandonment.Revision)
		}
	}
}

// checkFencing requires a token to be the create revision of its key, and a
// write to be accepted exactly while that key is the oldest candidate. Accepted
// writes then have tokens that never decrease.
func checkFencing(r *resolution, report reportFunc) {
	for _, ownership := range r.Locks.Ownerships {
		if created := r.lockLog.getKeyValue(ownership.Key, ownership.Revision).CreateRevision; ownership.Token != 0 && ownership.Token != created {
			report("the create revision was %d in %+v", created, ownership)
		}
		for _, write := range ownership.Writes {
			if write.Revision == 0 {
				if write.End < ownership.EndTime {
					report("%+v was refused during %+v", write, ownership)
				}
			} else if owner := r.owners.getOwner(path.Dir(ownership.Key), write.Revision); write.IsAccepted != (owner.CreateRevision == ownership.Token) {
				report("the oldest candidate was %+v at %+v of %+v", owner, write, ownership)
			}
		}
	}
}

// checkLeaderOrder requires Leader and Observe to name the oldest candidate,
// to begin after every visible revision, and never to go back.
func checkLeaderOrder(r *resolution, report reportFunc) {
	observed := buildGlobalFrontier(r.History)
	checkRead := func(read LeaderRead) {
		if owner := r.owners.getOwner(read.Name, read.Revision); owner != read.Leader {
			report("the oldest candidate was %+v at the revision of %+v", owner, read)
		}
		if known := observed.getRevisionBefore(read.Start); read.Revision < known {
			report("revision %d was visible before the call of %+v", known, read)
		}
	}
	for _, read := range r.Locks.LeaderReads {
		checkRead(read)
	}
	for _, stream := range r.Locks.LeaderStreams {
		for index, read := range stream {
			checkRead(read)
			if index > 0 && read.Revision <= stream[index-1].Revision {
				report("one stream has %+v after %+v", read, stream[index-1])
			}
		}
	}
}

func measureLockCoverage(r *resolution) Coverage {
	var writes []FencedWrite
	for _, ownership := range r.Locks.Ownerships {
		writes = append(writes, ownership.Writes...)
	}
	acceptedCount := countMatches(writes, func(write FencedWrite) bool { return write.IsAccepted })
	return Coverage{
		{"locks and elections won", len(r.Locks.Ownerships), 4},
		{"fenced writes accepted", acceptedCount, 2},
		{"fenced writes refused", len(writes) - acceptedCount, 1},
		{"abandoned candidates", len(r.Locks.Abandonments), 0},
		{"leader reads", len(r.Locks.LeaderReads), 2},
		{"leaders observed", len(slices.Concat(r.Locks.LeaderStreams...)), 2},
	}
}
