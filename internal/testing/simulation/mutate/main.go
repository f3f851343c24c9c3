// Command mutate shows that the simulation's checkers can fail. It compiles the
// simulation once for each deliberate bug, through a build overlay that leaves
// the source tree untouched, and requires a checker to report each one, on a
// seed that passes without the bug.
//
// Run it from the root of the module.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/simulation"
)

const (
	simulatePackage = "./internal/testing/simulation/simulate"
	// maxFailedSeeds bounds the search after errUnrelatedFailure.
	maxFailedSeeds = 10
	// workersPerBuild sets how many bugs are tested at once. A build mostly uses one core.
	workersPerBuild = 10
)

var (
	failurePattern      = regexp.MustCompile(`(?m)^FAIL (seed (\d+).*)`)
	errUnrelatedFailure = errors.New("no failed seed shows the bug")
)

func main() {
	nameFilter := flag.String("bug", "", "run only the bugs whose name contains this text")
	seedCount := flag.Int("seeds", 5000, "the most seeds to run for each bug")
	workerCount := flag.Int("workers", runtime.GOMAXPROCS(0), "the number of seeds that run at once")
	flag.Parse()

	var bugCount, caughtCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(max(1, *workerCount/workersPerBuild))
	for _, candidate := range bugs {
		if !strings.Contains(candidate.name, *nameFilter) {
			continue
		}
		bugCount.Add(1)
		group.Go(func() error {
			if violation, err := detectBug(candidate, *seedCount, *workerCount); err != nil {
				fmt.Printf("FAIL    %s: %v\n", candidate.name, err)
			} else {
				caughtCount.Add(1)
				fmt.Printf("caught  %s: %.160s\n", candidate.name, violation)
			}
			return nil
		})
	}
	_ = group.Wait() // Each result is printed and counted.
	fmt.Printf("%d of %d bugs caught\n", caughtCount.Load(), bugCount.Load())
	if bugCount.Load() == 0 || caughtCount.Load() < bugCount.Load() {
		os.Exit(1)
	}
}

// detectBug returns the violation that the simulation reports with injected.
func detectBug(injected bug, seedCount, workerCount int) (string, error) {
	directory, err := os.MkdirTemp("", "tailrace-mutate-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(directory, injected.substitutions)
	if err != nil {
		return "", err
	}
	violation, err := findViolation(overlayPath, injected, seedCount, workerCount, 1)
	if errors.Is(err, errUnrelatedFailure) {
		// A seed ends at its first violation, so another checker can precede the expected one.
		return findViolation(overlayPath, injected, seedCount, workerCount, maxFailedSeeds)
	}
	return violation, err
}

// findViolation runs seeds until maxFailures have failed, and requires one of them to show injected.
func findViolation(overlayPath string, injected bug, seedCount, workerCount, maxFailures int) (string, error) {
	output, err := exec.Command("go", "run", "-overlay", overlayPath, simulatePackage, "-scenario="+requiredScenarios[injected.name],
		fmt.Sprint("-first-seed=", injected.getFirstSeed()), fmt.Sprint("-max-failures=", maxFailures), fmt.Sprint("-seeds=", seedCount), fmt.Sprint("-workers=", workerCount)).CombinedOutput()
	if err == nil {
		return "", fmt.Errorf("%d seeds passed", seedCount)
	}
	failures := failurePattern.FindAllStringSubmatch(string(output), -1)
	if len(failures) == 0 {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return selectViolation(failures, injected.expectedProperties, func(seed uint64) error { return simulation.RunSeed(seed, nil).Err })
}

// selectViolation returns the first of the matches of failurePattern that violates expectedProperties, and whose seed passes runWithoutBug.
func selectViolation(failures [][]string, expectedProperties string, runWithoutBug func(seed uint64) error) (string, error) {
	expected := regexp.MustCompile("violation of (" + expectedProperties + ")")
	reason := fmt.Errorf("expected %s, got %s", expectedProperties, failures[0][1])
	for _, failure := range failures {
		if !expected.MatchString(failure[1]) {
			continue
		}
		seed, err := strconv.ParseUint(failure[2], 10, 64)
		if err != nil {
			return "", err
		}
		if err = runWithoutBug(seed); err == nil {
			return failure[1], nil
		}
		reason = fmt.Errorf("also without the bug: %w", err)
	}
	return "", fmt.Errorf("%w: %w", errUnrelatedFailure, reason)
}

// writeOverlay writes the changed sources to directory, and returns the argument of -overlay.
func writeOverlay(directory string, substitutions []substitution) (string, error) {
	copyPaths := map[string]string{}
	for index, change := range substitutions {
		path := filepath.Join("internal", change.path)
		currentPath, isCopied := copyPaths[path]
		if !isCopied {
			currentPath = path
		}
		source, err := os.ReadFile(currentPath)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), change.original); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once; update bugs.go", path, change.original, count)
		}
		copyPaths[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		if err := os.WriteFile(copyPaths[path], []byte(strings.Replace(string(source), change.original, change.replacement, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": copyPaths})
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600))
}
