package historycheck

import (
	"slices"
	"time"
)

// Right is the access of one user to one key, from its grant to its revocation.
type Right struct {
	User string
	// GrantTime is the acknowledgement of the last step of the grant.
	GrantTime time.Duration
	// Method names the kind of revocation. It is empty if none was sent.
	Method string
	// Revocation lasts from the first call to the acknowledgement, if any.
	Revocation Interval
	Attempts   []Attempt
}

// Attempt is a use of a Right that a member allowed or denied.
type Attempt struct {
	Endpoint string
	Action   string
	Interval
	IsAllowed bool
	Error     string `json:",omitempty"`
	// Login is the call that returned the attempt's token. It is zero if there is no token.
	Login Interval `json:",omitzero"`
	// HasInvalidToken means that the member refused the token, and HasExpiredToken that its age may be the reason.
	HasInvalidToken bool `json:",omitempty"`
	HasExpiredToken bool `json:",omitempty"`
}

// mayHaveLostToken reports whether an expiry or one of rotations explains a denial.
func (a Attempt) mayHaveLostToken(rotations []Interval) bool {
	return a.HasExpiredToken || a.HasInvalidToken && slices.ContainsFunc(rotations, func(rotation Interval) bool {
		return rotation.End > a.Login.Start && rotation.Start < a.End
	})
}

// usesReplacedKey reports whether one of rotations lies wholly between the login and the attempt.
func (a Attempt) usesReplacedKey(rotations []Interval) bool {
	return a.Login.End != 0 && slices.ContainsFunc(rotations, func(rotation Interval) bool {
		return a.Login.End < rotation.Start && rotation.End < a.Start
	})
}

// getRevocationTime returns when a client first knew of the revocation.
func (r Right) getRevocationTime(rotations []Interval) time.Duration {
	if r.Method == "" {
		return never
	}
	known := never
	if r.Revocation.End != 0 {
		known = r.Revocation.End
	}
	for _, attempt := range r.Attempts {
		if !attempt.IsAllowed && !attempt.mayHaveLostToken(rotations) && attempt.Start > r.GrantTime {
			known = min(known, attempt.End)
		}
	}
	return known
}

func checkRevocations(r *resolution, report reportFunc) {
	for _, right := range r.Rights {
		revocationTime := right.getRevocationTime(r.Rotations)
		for _, attempt := range right.Attempts {
			if attempt.IsAllowed && attempt.Start > revocationTime {
				report("%q for %s was visible at %v, before %+v", right.Method, right.User, revocationTime, attempt)
			}
			if attempt.IsAllowed && attempt.usesReplacedKey(r.Rotations) {
				report("the token key was replaced before %+v of %s", attempt, right.User)
			}
		}
	}
}

func checkGrants(r *resolution, report reportFunc) {
	for _, right := range r.Rights {
		for _, attempt := range right.Attempts {
			isGranted := attempt.Start > right.GrantTime && (right.Method == "" || attempt.End < right.Revocation.Start)
			if isGranted && !attempt.IsAllowed && !attempt.mayHaveLostToken(r.Rotations) {
				report("%s had access from %v, before %+v", right.User, right.GrantTime, attempt)
			}
		}
	}
}

func measureAccessCoverage(r *resolution) Coverage {
	var allowedCount, lateCount int
	methods := map[string]bool{}
	for _, right := range r.Rights {
		allowedCount += countMatches(right.Attempts, func(attempt Attempt) bool { return attempt.IsAllowed })
		if right.Revocation.End != 0 {
			methods[right.Method] = true
			lateCount += countMatches(right.Attempts, func(attempt Attempt) bool { return attempt.Start > right.Revocation.End })
		}
	}
	return Coverage{
		{"revocations", countMatches(r.Rights, func(right Right) bool { return right.Revocation.End != 0 }), 5},
		{"methods of revocation", len(methods), 5},
		{"allowed attempts", allowedCount, 50},
		{"attempts after a revocation", lateCount, 50},
	}
}
