//go:build linux

package main

import (
	"fmt"
	"strings"
)

// stageNames lists the labels of tailrace_request_stage_seconds in the order of the stages.
var stageNames = []string{"queue", "gather", "store", "catch_up", "apply", "respond", "flush"}

// stage is the mean time that one kind of request spends in one step.
type stage struct {
	Name         string  `json:"name"`
	Milliseconds float64 `json:"ms"`
}

// computeStages returns the stages between two samples of the member's metrics, and none for a release without them.
func computeStages(request string, first, last values) (stages []stage) {
	for _, name := range stageNames {
		getIncrease := func(suffix string) float64 {
			series := fmt.Sprintf("tailrace_request_stage_seconds_%s{request=%q,stage=%q}", suffix, request, name)
			return last[series] - first[series]
		}
		if count := getIncrease("count"); count > 0 {
			stages = append(stages, stage{name, 1000 * getIncrease("sum") / count})
		}
	}
	return stages
}

// formatStages compares the sum with the probe's mean, which also includes the network, the socket's input and the client.
func formatStages(request string, stages []stage, probeMean float64) string {
	if len(stages) == 0 {
		return ""
	}
	var terms []string
	var sum float64
	for _, s := range stages {
		terms, sum = append(terms, fmt.Sprintf("%s %.2f", s.Name, s.Milliseconds)), sum+s.Milliseconds
	}
	return fmt.Sprintf("  mean %s in ms: %s = %.1f; the probe sees %.1f\n", request, strings.Join(terms, " + "), sum, probeMean)
}
