package main

const (
	chainPath   = "log/logstore/mirror/chain.go"
	routePath   = "log/logstore/mirror/route.go"
	monitorPath = "log/logstore/mirror/monitor.go"
)

var mirrorBugs = []bug{
	{"mirror-decides-at-head", "promise 1|promise 2", []substitution{{chainPath,
		"			err = c.createCopy(ctx, key, body)\n", "			_ = c.createCopy(ctx, key, body)\n"}}},
	{"mirror-takes-occupied-tail-as-copied", "promise 2|no guard fires", []substitution{{chainPath,
		"			err = c.createCopy(ctx, key, body)\n",
		"			if err = c.getTail().createObject(ctx, key, body); isAnswer(err) {\n				err = nil\n			}\n"}}},
	{"mirror-takes-head-as-occupied", "progress|no guard fires", []substitution{{chainPath,
		"err = c.completeCopy(ctx, key, c.store.tasks.Now()-sentAt)", "_ = sentAt"}}},
	{"mirror-loser-copies-own-entry", "promise 1|promise 2", []substitution{{chainPath,
		"err = c.completeCopy(ctx, key, c.store.tasks.Now()-sentAt)", "_ = sentAt\n			err = c.getTail().createObject(ctx, key, body)"}}},
	{"mirror-probes-only-tail", "promise 3|no guard fires", []substitution{{chainPath,
		"headErr != nil {\n			return true, headErr", "headErr != nil || true {\n			return true, objectstore.ErrNotFound"}}},
	{"mirror-trusts-earlier-check", "promise 1|promise 2", []substitution{{"log/logstore/mirror/marker.go",
		"	if urgency == checkShared {\n", "	if urgency == checkAtOnce && s.tasks.Now()-m.readAt < 1500*time.Millisecond {\n		return m.lastAnswered\n	}\n	if urgency == checkShared {\n"}}},
	{"mirror-trusts-dispensable-chain", "promise 1|promise 2", []substitution{{"log/retention/pins.go",
		"return p.logStore.IsDispensable(ctx, segment*segmentSize)", "return false, nil"}}},
	{"mirror-skips-register", "promise 3|no guard fires", []substitution{
		{chainPath, "	if err := c.readRegister(ctx); err != nil {\n		return err\n	}\n", ""},
		// Only listings need the register alone, and a GET confirms their end.
		{chainPath, "			return true, headErr\n", "			return false, objectstore.ErrNotFound\n"}}},
	{"mirror-ignores-lost-marker", "promise 1|promise 3|no guard fires|redundancy", []substitution{{"log/logstore/mirror/bucket.go",
		"&& marker.id != l.id", "&& marker.id != l.id && false"}}},
	{"mirror-assumes-own-survivor", "promise 1|promise 2|promise 3|no guard fires", []substitution{
		{chainPath, "c.formatRegisterKey(), &object); err != nil {\n		return err\n	}\n", "c.formatRegisterKey(), &object); err != nil {\n		return err\n	}\n	c.setSurvivor(index, 0)\n"},
		// The reports seldom let two proposals differ.
		{monitorPath, "		return r[failed.url].countLead() >= 0", "		return r[survivor.url].failedCount > 0 || r[failed.url].countLead() >= 0"}}},
	{"mirror-assumes-own-route", "promise 1|promise 2|no guard fires", []substitution{{routePath,
		"	return s.addRoute(segment, object.Chain)\n}\n\nfunc (s *Store) readRoute", "	return s.addRoute(segment, proposal)\n}\n\nfunc (s *Store) readRoute"}}},
	{"mirror-fails-over-without-reports", "redundancy", []substitution{{monitorPath, "	if isAgreed {", "	if isAgreed || true {"}}},
	{"mirror-returns-to-older-layout", "redundancy", []substitution{
		{monitorPath, "layout.Generation < last.Generation || layout.Generation == last.Generation && ", ""},
		{monitorPath, "		if err := s.readLayout(ctx); err != nil || s.getLayout() != layout {\n			return err\n		}\n", ""},
		// Members seldom differ in their layouts for long enough.
		{monitorPath, "s.repeatTask(pollInterval, ", "s.repeatTask(time.Minute, "}}},
	{"mirror-waits-for-writes-at-boundary", "redundancy", []substitution{{"log/protocol.go", " || p.frontier < p.boundary", ""}}},
	{"mirror-writes-no-checkpoint-above-boundary", "redundancy", []substitution{{"replica/maintenance/repair.go", "r.requestCheckpoints(boundary)", "_ = boundary"}}},
}
