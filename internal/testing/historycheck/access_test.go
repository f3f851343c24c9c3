package historycheck

func newValidRights() []Right {
	return []Right{
		{User: "revoked", GrantTime: 10, Method: "delete the user", Revocation: Interval{30, 60}, Attempts: []Attempt{
			{Interval: Interval{20, 25}, IsAllowed: true},
			{Interval: Interval{35, 70}, IsAllowed: true},
			{Interval: Interval{40, 45}},
			{Interval: Interval{65, 70}},
		}},
		{User: "permanent", GrantTime: 10, Attempts: []Attempt{
			{Interval: Interval{20, 25}, HasExpiredToken: true},
			{Interval: Interval{80, 85}, IsAllowed: true},
		}},
	}
}

var revocationDefects = map[string]func(*History){
	"access after the acknowledgement": func(h *History) { h.Rights[0].Attempts[2].IsAllowed, h.Rights[0].Attempts[3].IsAllowed = true, true },
	"access after a denial":            func(h *History) { h.Rights[0].Attempts[1].Start = 50 },
	"access with a replaced key": func(h *History) {
		h.Rights[1].Attempts[1].Login, h.Rotations = Interval{11, 12}, []Interval{{70, 75}}
	},
}

var grantDefects = map[string]func(*History){
	"a denial before the revocation": func(h *History) { h.Rights[0].Attempts[0].IsAllowed = false },
	"a denial without a revocation":  func(h *History) { h.Rights[1].Attempts[1].IsAllowed = false },
	"an invalid token without an expiry or a later rotation": func(h *History) {
		h.Rights[1].Attempts[1], h.Rotations = Attempt{Interval: Interval{80, 85}, Login: Interval{76, 78}, HasInvalidToken: true}, []Interval{{70, 75}}
	},
}
