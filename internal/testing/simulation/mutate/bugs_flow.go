package main

const lastingOverload = "overload ends"

var flowBugs = []bug{
	{"flow-ignore-queue-delay", lastingOverload, []substitution{{"log/flow/level.go",
		"	decay := ", "	delay = 0\n	decay := "}}},
	{"flow-ignore-window", lastingOverload, []substitution{{"log/flowcontrol.go",
		"func (p *protocol) computeSendableBytes() int {", "func (p *protocol) computeSendableBytes() int {\n\tif true {\n\t\treturn targetBatchBytes\n\t}"}}},
	{"flow-take-lateness-for-loss", lastingOverload, []substitution{
		{"log/flow/level.go", "return min(marginFactor*max(l.peak-JitterDelay, 0), maxMargin)", "return 0"},
		{"log/open.go", " + 2*max(p.flow.getMargin(), p.flow.own.GetDelay())", ""},
	}},
	{"flow-download-with-every-poll", lastingOverload, []substitution{
		{"log/fetch.go", " && !p.mayDownloadSpeculatively(s)", " && false"},
		{"log/transfers.go", " && p.isObsolete(t)", " && false"},
	}},
}
