package testtool

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// PreviousRelease is the release from which members upgrade to this build one at a time.
	PreviousRelease = "0.4"
	// FeatureVersion4Release writes data that this build opens. This build does not serve beside it.
	FeatureVersion4Release = "0.3"
	// FeatureVersion3Release is like FeatureVersion4Release.
	FeatureVersion3Release = "0.2"
	// FeatureVersion2Release is like FeatureVersion3Release, and writes entries without predecessors.
	FeatureVersion2Release = "0.1.2"
)

var releaseCommits = map[string]string{
	PreviousRelease:        "29f3e88229745cf0e680cbde303c915802780507",
	FeatureVersion4Release: "83d10da0fea6b4d8d6af1e7d705ac3ba90b6d676",
	FeatureVersion2Release: "cc6ec30dd94cea476e4bf5b0f7b49b7cdf6b8ed9",
	FeatureVersion3Release: "04ffa0f5ad071ae0f7232ac99bab2aae7fb1ab78",
}

// releaseMutex lets one test of a process extract a release, and the others find its binary.
var releaseMutex sync.Mutex

func buildRelease(root, release string) (string, error) {
	releaseMutex.Lock()
	defer releaseMutex.Unlock()
	executable := filepath.Join(root, ".tools", "tailrace-"+release, "tailrace")
	if _, err := os.Stat(executable); err == nil {
		return executable, nil
	}
	sourceDirectory, err := os.MkdirTemp("", "tailrace-source-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(sourceDirectory)
	archive := filepath.Join(sourceDirectory, "source.tar")
	for _, arguments := range [][]string{
		{"git", "-C", root, "archive", "--output", archive, releaseCommits[release]},
		{"tar", "-C", sourceDirectory, "-xf", archive},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", arguments, err, output)
		}
	}
	return executable, installLocked(sourceDirectory, executable, "./cmd/tailrace", true)
}

// BuildPreviousRelease is BuildRelease for PreviousRelease.
func BuildPreviousRelease(t testing.TB) string {
	t.Helper()
	return BuildRelease(t, PreviousRelease)
}

// BuildRelease returns the path of the tailrace binary of release, which it builds
// from the git history on first use. Unless CI is set, it skips the test if the
// source tree has no history, as in a release archive or a shallow clone.
func BuildRelease(t testing.TB, release string) string {
	t.Helper()
	root, err := findModuleRoot()
	require.NoError(t, err)
	commit := releaseCommits[release]
	if err := exec.Command("git", "-C", root, "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		SkipOutsideCI(t, "the git history lacks commit %s of release %s: %v", commit, release, err)
	}
	executable, err := buildRelease(root, release)
	require.NoError(t, err)
	return executable
}
