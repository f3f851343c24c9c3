package main

var dateBugs = []bug{
	{"age-history-by-date", "I13", []substitution{{"state/compaction.go",
		"return s.clock.age.Millis", "return s.logTime"}}},
	{"evict-responses-by-date", "I13", []substitution{{"state/responses_ages.go",
		"young != (timeSpan{}) {", "young != (timeSpan{}) && false {"}}},
	{"count-concurrent-ticks", "I13", []substitution{{"state/ageclock.go",
		"reading.Position < age.TickPosition || ", ""}}},
	{"keep-date-ahead", "promise [12]", []substitution{{"state/calendar.go",
		"|| isLaterClaim &&", "|| false && isLaterClaim &&"}}},
}
