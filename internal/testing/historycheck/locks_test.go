package historycheck

// The candidates in newValidLockHistory, named by key and revision.
var (
	first10  = KeyValue{Key: "/lock/1", CreateRevision: 10, ModRevision: 10, Version: 1, Lease: 1}
	second11 = KeyValue{Key: "/lock/2", CreateRevision: 11, ModRevision: 11, Version: 1, Lease: 2}
	first13  = KeyValue{Key: "/lock/1", ModRevision: 13}
)

// newValidLockHistory has a holder that writes, releases, and is then refused.
func newValidLockHistory() LockHistory {
	return LockHistory{
		Watches: []Watch{{KeyRange: KeyRange{Key: "/lock/", IsPrefix: true}, StartRevision: 10, Responses: []WatchResponse{
			{Time: 1015, Revision: 11, Events: []Event{{KeyValue: first10}, {KeyValue: second11}}},
			{Time: 1055, Revision: 13, Events: []Event{{first13, first10}}},
		}}},
		Ownerships: []Ownership{
			{Key: first10.Key, Acquisition: Interval{1000, 1010}, Revision: 10, Token: 10, EndTime: 1050, Writes: []FencedWrite{
				{Interval{1020, 1025}, true, 12}, {Interval{1070, 1075}, false, 13}, {Interval{1080, 1085}, false, 0},
			}},
			{Key: second11.Key, Acquisition: Interval{1005, 1060}, Revision: 13, Token: 11, EndTime: 1100},
		},
		Abandonments:  []Abandonment{{first10.Key, 13}, {"/lock/3", 13}},
		LeaderReads:   []LeaderRead{{"/lock", Interval{1070, 1075}, 13, second11}},
		LeaderStreams: [][]LeaderRead{{{"/lock", Interval{1001, 1012}, 10, first10}, {"/lock", Interval{1001, 1062}, 13, second11}}},
	}
}

var exclusionDefects = map[string]func(*History){
	"a waiting candidate acquires": func(h *History) { h.Locks.Ownerships[1].Revision = 12 },
	"two ownerships overlap":       func(h *History) { h.Locks.Ownerships[1].Acquisition.End = 1040 },
	"a holder loses its key":       func(h *History) { h.Locks.Watches[0].Responses[1].Time = 1045 },
}

var abandonmentDefects = map[string]func(*History){
	"a failed caller owns the lock": func(h *History) { h.Locks.Abandonments[1].Key = second11.Key },
}

var fencingDefects = map[string]func(*History){
	"a token is not the create revision": func(h *History) { h.Locks.Ownerships[1].Token = 9 },
	"a former holder writes":             func(h *History) { h.Locks.Ownerships[0].Writes[1].IsAccepted = true },
	"the holder's write is refused":      func(h *History) { h.Locks.Ownerships[0].Writes[0].IsAccepted = false },
	"the leader cannot proclaim":         func(h *History) { h.Locks.Ownerships[0].Writes[2].Interval = Interval{1030, 1035} },
}

var leaderDefects = map[string]func(*History){
	"a former leader is named": func(h *History) { h.Locks.LeaderReads[0].Leader = first10 },
	"a read is stale":          func(h *History) { h.Locks.LeaderReads[0].Revision, h.Locks.LeaderReads[0].Leader = 12, first10 },
	"a stream goes back": func(h *History) {
		h.Locks.LeaderStreams[0] = append(h.Locks.LeaderStreams[0], h.Locks.LeaderStreams[0][0])
	},
}
