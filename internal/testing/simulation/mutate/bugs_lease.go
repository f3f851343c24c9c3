package main

var leaseBugs = []bug{
	{"expire-lease-unconditionally", "promise 2", []substitution{{"state/leases.go",
		" || lease.RenewedPosition > expiry.Position", ""}}},
	{"renewal-keeps-old-timer", "lease safety", []substitution{{"replica/lease/timers.go",
		"t.RenewedPosition == change.RenewedPosition && ", ""}}},
	{"outage-counts-toward-ttl", "lease safety", []substitution{{"replica/lease/serving.go",
		"c.isServing = c.isServing && !c.isSuspended(now)", "c.isServing = c.advancedAt != 0"}, {"replica/lease/serving.go", "unnoticedOutage+lastAnswerDelay+pollInterval)", "0)"}}},
	{"report-full-ttl-after-slow-renewal", "lease safety", []substitution{{"replica/lease/remaining.go",
		"ttl-int64(lostSeconds)", "ttl-0*int64(lostSeconds)"}}},
	{"count-reported-ttl-from-apply", "lease safety", []substitution{{"replica/lease/timers.go",
		"change, boundCommitTime(change.Lease)", "change, s.serving.advancedAt"}}},
	{"ignore-vacancies", "lease expiry", []substitution{{"replica/lease/remaining.go",
		"candidate.At > b.reached.At {", "b.reached.At == unknownTime {"}, {"replica/lease/remaining.go", "if now-bound <= maxVacancyAge+responseMargin ||", "if true ||"}}},
	{"restart-grace-period-after-each-stall", "lease expiry", []substitution{{"replica/lease/serving.go",
		"min(grace.start, end)+min(grace.length, ttl)", "grace.start+min(maxGracePeriod, ttl)"}}},
	{"probe-store-with-reads-alone", "lease safety", []substitution{{"replica/lease/expirer.go",
		"case e.propose(ctx, command.Command{LeaseExpire: &command.LeaseExpire{}}):", "case e.callStore(ctx, e.config.Barrier):"}}},
}
