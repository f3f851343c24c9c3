package historycheck

import "time"

// getLeaseEndTimes returns when a client first learned of the end of each lease.
func (r *resolution) getLeaseEndTimes() map[int64]time.Duration {
	endTimes := map[int64]time.Duration{}
	observeEnd := func(leaseID int64, moment time.Duration) {
		if known, found := endTimes[leaseID]; !found || moment < known {
			endTimes[leaseID] = moment
		}
	}
	for _, lease := range r.Leases {
		if lease.MissingTime != 0 {
			observeEnd(lease.ID, lease.MissingTime)
		}
	}
	for _, event := range r.log.events {
		if event.isDeletion() && event.Previous.Lease != 0 {
			observeEnd(event.Previous.Lease, event.firstDeliveryTime)
		}
	}
	return endTimes
}

// checkLeases counts a TTL from the call of a renewal, because a pause can
// delay its response without limit.
func checkLeases(r *resolution, report reportFunc) {
	endTimes := r.getLeaseEndTimes()
	for _, lease := range r.Leases {
		endTime, hasEnded := endTimes[lease.ID]
		if lease.IsHeld && hasEnded {
			report("lease %d was lost at %v while it was being renewed", lease.ID, endTime)
		}
		if !lease.IsHeld && !hasEnded {
			report("abandoned lease %d never expired", lease.ID)
		}
		for _, renewal := range lease.Renewals {
			if hasEnded && endTime < renewal.Start+lease.TTL {
				report("lease %d with TTL %v had expired at %v, after the renewal %+v", lease.ID, lease.TTL, endTime, renewal)
			}
		}
	}
	missingTimes := map[int64]time.Duration{}
	for _, lease := range r.Leases {
		missingTimes[lease.ID] = lease.MissingTime
	}
	for _, read := range r.Operations {
		for _, keyValue := range read.KeyValues {
			if missingTime := missingTimes[keyValue.Lease]; missingTime != 0 && missingTime < read.Start && !read.IsStale && read.ReadRevision == 0 {
				report("key %s outlived its lease, which was missing at %v, in %v", keyValue.Key, missingTime, read)
			}
		}
	}
}
