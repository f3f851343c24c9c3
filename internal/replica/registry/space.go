package registry

import "github.com/nilvane/tailrace/internal/state"

// Space is the use of the quotas, and the active alarms.
type Space struct {
	QuotaBytes int64 `json:"quota_bytes"`
	// UsedBytes includes HistoryBytes.
	UsedBytes    int64 `json:"used_bytes"`
	HistoryBytes int64 `json:"history_bytes"`
	// IsRefusingChurn is set while the writers of most of the history may not put.
	IsRefusingChurn bool    `json:"refusing_churn"`
	Alarms          []Alarm `json:"alarms"`
	// Prefixes are the fullest of the PrefixCount prefix quotas.
	Prefixes    []state.PrefixUsage `json:"prefixes"`
	PrefixCount int                 `json:"prefix_count"`
}

// Alarm is an active alarm.
type Alarm struct {
	Type string `json:"type"`
	// Cause is a sentence for an operator.
	Cause string `json:"cause"`
}

// SetSpace sets Record.Space, which is written at once if isUrgent is set. The caller must not modify space afterwards.
func (r *Registry) SetSpace(space *Space, isUrgent bool) {
	r.space.Store(space)
	if isUrgent {
		r.isSpaceUrgent.Store(true)
		r.heartbeatRequested.Notify()
	}
}

// GetSpace returns the argument of the last SetSpace, or nil.
func (r *Registry) GetSpace() *Space { return r.space.Load() }
