package main

var applyBugs = []bug{
	{"skip-batch-deduplication", "promise 4", []substitution{{"state/apply.go",
		"batch.Sequence, batch.ExpiresAt):", "batch.Sequence, batch.ExpiresAt) && false:"}}},
	{"skip-request-id-deduplication", "promise 4", []substitution{{"state/requests.go",
		"if found {\n\t\ta.isRepeat", "if found && false {\n\t\ta.isRepeat"}}},
	{"ignore-failed-comparison", "promise [24]", []substitution{{"state/txn.go",
		"q.path = append(q.path, succeeded)", "succeeded = true\n\tq.path = append(q.path, succeeded)"}}},
}
