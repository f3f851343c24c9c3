package historycheck

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// observation says that a client knew of revision at time.
type observation struct {
	time     time.Duration
	revision int64
}

// frontier is the running maximum of observed revisions, in time order.
type frontier []observation

func buildFrontier(observations []observation) frontier {
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(observations); index++ {
		observations[index].revision = max(observations[index].revision, observations[index-1].revision)
	}
	return observations
}

func (f frontier) getRevisionBefore(moment time.Duration) int64 {
	if count := sort.Search(len(f), func(index int) bool { return f[index].time >= moment }); count > 0 {
		return f[count-1].revision
	}
	return 0
}

// buildGlobalFrontier includes stale reads and watches, which expose only committed revisions.
func buildGlobalFrontier(h *History) frontier {
	var observations []observation
	for _, operation := range h.Operations {
		observations = append(observations, observation{operation.End, operation.Revision})
	}
	for _, ownership := range h.Locks.Ownerships {
		observations = append(observations, observation{ownership.Acquisition.End, ownership.Revision})
	}
	for _, write := range h.Ranges.Writes {
		observations = append(observations, observation{write.End, write.Revision})
	}
	for _, watch := range slices.Concat(h.Watches, h.Locks.Watches) {
		for _, response := range watch.Responses {
			observations = append(observations, observation{response.Time, response.Revision})
		}
	}
	return buildFrontier(observations)
}

// checkRevisionOrder requires a write or a default read to follow every
// revision that any client saw before its call.
func checkRevisionOrder(r *resolution, report reportFunc) {
	observed := buildGlobalFrontier(r.History)
	for _, request := range r.requests {
		if request.Outcome != Succeeded || request.IsStale {
			continue
		}
		known := observed.getRevisionBefore(request.Start)
		if request.Revision < known || request.Revision == known && request.changesKey() {
			report("revision %d was visible before the call of %v", known, request)
		}
	}
}

func checkMonotonicSessions(r *resolution, report reportFunc) {
	observations := map[string][]observation{}
	for _, operation := range r.Operations {
		observations[operation.Session] = append(observations[operation.Session], observation{operation.End, operation.Revision})
	}
	frontiers := map[string]frontier{}
	for session, sessionObservations := range observations {
		frontiers[session] = buildFrontier(sessionObservations)
	}
	for _, read := range r.Operations {
		if read.Outcome != Succeeded || !read.IsStale || read.Session == "" {
			continue
		}
		if known := frontiers[read.Session].getRevisionBefore(read.Start); read.Revision < known {
			report("the session saw revision %d before the call of %v", known, read)
		}
	}
}

// checkRestarts requires even a stale read to include what was visible before its member started.
func checkRestarts(r *resolution, report reportFunc) {
	observed := buildGlobalFrontier(r.History)
	for _, restart := range r.Restarts {
		known := observed.getRevisionBefore(restart.Time)
		for index := range r.Operations {
			if read := &r.Operations[index]; read.Revision < known && read.Start > restart.Time &&
				read.IsStale && read.Outcome == Succeeded && read.Session == restart.Endpoint {
				report("revision %d was visible before the restart at %v that precedes %v", known, restart.Time, read)
			}
		}
	}
}
