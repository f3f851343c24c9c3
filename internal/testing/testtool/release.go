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
	// PreviousRelease is the release from which members upgrade to this build.
	PreviousRelease       = "0.1.2"
	previousReleaseCommit = "cc6ec30dd94cea476e4bf5b0f7b49b7cdf6b8ed9"
)

var buildPreviousRelease = sync.OnceValues(func() (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	executable := filepath.Join(root, ".tools", "tailrace-"+PreviousRelease, "tailrace")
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
		{"git", "-C", root, "archive", "--output", archive, previousReleaseCommit},
		{"tar", "-C", sourceDirectory, "-xf", archive},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", arguments, err, output)
		}
	}
	return executable, installLocked(sourceDirectory, executable, "./cmd/tailrace", true)
})

// BuildPreviousRelease returns the path of the tailrace binary of PreviousRelease,
// which it builds from the git history on first use. It skips the test if the
// source tree has no history, as in a release archive or a shallow clone.
func BuildPreviousRelease(t testing.TB) string {
	t.Helper()
	root, err := findModuleRoot()
	require.NoError(t, err)
	if err := exec.Command("git", "-C", root, "cat-file", "-e", previousReleaseCommit+"^{commit}").Run(); err != nil {
		t.Skipf("the git history lacks commit %s of release %s: %v", previousReleaseCommit, PreviousRelease, err)
	}
	executable, err := buildPreviousRelease()
	require.NoError(t, err)
	return executable
}
