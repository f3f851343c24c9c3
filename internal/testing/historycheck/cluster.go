package historycheck

import "slices"

func (i Interval) contains(inner Interval) bool { return i.Start <= inner.Start && inner.End <= i.End }

func (h *History) isInsideOutage(call Interval) bool {
	return slices.ContainsFunc(h.Outages, func(outage Interval) bool { return outage.contains(call) })
}

// checkOutages allows only stale reads to begin and succeed inside one outage.
func checkOutages(r *resolution, report reportFunc) {
	for _, request := range r.requests {
		if request.Outcome == Succeeded && !request.IsStale && r.isInsideOutage(request.Interval) {
			report("the store was unreachable during %v", request)
		}
	}
	for _, lease := range r.Leases {
		for _, renewal := range lease.Renewals {
			if r.isInsideOutage(renewal) {
				report("the store was unreachable during the renewal %+v of lease %d", renewal, lease.ID)
			}
		}
	}
}

func checkHashes(r *resolution, report reportFunc) {
	hashesByScope := map[string]Hash{}
	for _, hash := range r.Hashes {
		if other, found := hashesByScope[hash.Scope]; found && other.Value != hash.Value {
			report("%+v differs from %+v", hash, other)
		}
		hashesByScope[hash.Scope] = hash
	}
}
