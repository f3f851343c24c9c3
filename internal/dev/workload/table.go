package workload

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// FormatTable renders the summary for a terminal.
func (s *Summary) FormatTable() string {
	var text strings.Builder
	printLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	printRow := func(label string, classes map[string]Figures, name string) {
		if f, ok := classes[name]; ok {
			printLine("%-18s %9.1f %8d %9d %8.1f %8.1f %8.1f %8.1f %12.1f %8d", label+name, f.Rate, sumCounts(f.ErrorCounts),
				f.ConflictCount, f.P50, f.P99, f.P999, f.Max, f.WorstSecondP99, f.LongestGap)
		}
	}
	printLine("%-18s %9s %8s %9s %8s %8s %8s %8s %12s %8s", fmt.Sprintf("%d s, times in ms", s.Seconds),
		"rate/s", "errors", "conflicts", "p50", "p99", "p99.9", "max", "worst 1s p99", "max gap")
	for index, name := range classNames {
		switch class(index) {
		case writeClasses[0]:
			printRow("", s.Classes, nameWrite)
		case readClasses[0]:
			printRow("", s.Classes, nameRead)
		}
		indentation := ""
		if slices.Contains(writeClasses, class(index)) || slices.Contains(readClasses, class(index)) {
			indentation = "  "
		}
		if indentation == "" || s.Scenario != ScenarioProbe { // A probe has one class in each total.
			printRow(indentation, s.Classes, name)
		}
	}
	if s.Scenario == ScenarioProbe {
		for _, address := range s.listEndpoints() {
			printLine("%s", address)
			for _, name := range probeClassNames {
				printRow("  ", s.Groups[address], name)
			}
		}
		printLine("")
		for _, name := range probeClassNames {
			w := s.Classes[name].WorstWindow
			printLine("worst window of %s: second %d, %d answered, %d errors, p50 %.1f, p99 %.1f, max %.1f", name, w.Second, w.Count, w.ErrorCount, w.P50, w.P99, w.Max)
		}
	}
	if s.DisconnectCount > 0 {
		printLine("\n%d disconnects; clients of the endpoints that had none:", s.DisconnectCount)
		for _, name := range []string{nameWrite, nameRead, classNames[classWatch]} {
			printRow("", s.Groups[groupUndisturbed], name)
		}
	}
	printLine("")
	for _, name := range classNames {
		counts := s.Classes[name].ErrorCounts
		for _, kind := range slices.Sorted(maps.Keys(counts)) {
			printLine("errors: %s: %d x %q", name, counts[kind], kind)
		}
	}
	printSeconds := func(label string, seconds []int) {
		if count := len(seconds); count > 0 {
			printLine("%s: %d, from second %d to second %d", label, count, seconds[0], seconds[count-1])
		}
	}
	printSeconds("slow seconds", s.SlowSeconds)
	printSeconds("seconds with generator lag", s.GeneratorLagSeconds)
	printLine("generator: %.1f cores, busiest shard at %.0f%%; scheduling lag p99 %.1f ms, max %.1f ms; %d garbage collections",
		s.GeneratorCores, 100*s.GeneratorUtilization, s.SchedulingLagP99, s.SchedulingLagMax, len(s.GeneratorGCSeconds))
	if s.ServerCores > 0 {
		var residentBytes float64
		measuredCount := 0
		for _, server := range s.Servers {
			if residentBytes = max(residentBytes, server.MaxResidentBytes); server.Cores > 0 {
				measuredCount++
			}
		}
		printLine("servers: %.1f cores on %d of %d endpoints, %.0f us of CPU per request, largest resident memory %.0f MB",
			s.ServerCores, measuredCount, len(s.Servers), s.ServerCPUPerRequest, residentBytes/1e6)
	}
	if s.Services != nil {
		printLine("%v", s.Services)
	}
	if s.HashCheck != "" {
		printLine("HashKV: %s", s.HashCheck)
	}
	printLine("wrong answers: %d", s.CountWrongAnswers())
	for _, example := range s.Violations.Examples {
		printLine("  %s", example)
	}
	if s.IsSustained {
		printLine("sustained: yes")
	} else {
		printLine("sustained: no (%s)", strings.Join(s.Shortfalls, "; "))
	}
	return text.String()
}
