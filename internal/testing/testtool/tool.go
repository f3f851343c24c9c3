// Package testtool builds the programs that tests run, into the git-ignored
// .tools directory, so that tests need only Go.
package testtool

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePath = "github.com/nilvane/tailrace"

var findModuleRoot = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", modulePath).Output()
	return strings.TrimSpace(string(output)), err
})

var (
	buildTailrace = sync.OnceValues(func() (string, error) { return buildCommand("tailrace") })
	buildProxy    = sync.OnceValues(func() (string, error) { return buildCommand("tailrace-proxy") })
)

func buildCommand(name string) (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	// Reading the directories makes `go test` discard cached results when a source file changes.
	for _, directory := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	executable := filepath.Join(root, ".tools", name, name)
	return executable, installLocked(root, executable, "./cmd/"+name, false)
}

// BuildTailrace returns the path of the tailrace binary, built once per test process.
func BuildTailrace(t testing.TB) string {
	t.Helper()
	executable, err := buildTailrace()
	require.NoError(t, err)
	return executable
}

// BuildProxy is BuildTailrace for tailrace-proxy.
func BuildProxy(t testing.TB) string {
	t.Helper()
	executable, err := buildProxy()
	require.NoError(t, err)
	return executable
}

// InstallTool returns the path of the command packagePath at version, which it
// installs on first use.
func InstallTool(t testing.TB, packagePath, version string) string {
	t.Helper()
	root, err := findModuleRoot()
	require.NoError(t, err)
	name := filepath.Base(packagePath)
	executable := filepath.Join(root, ".tools", name+"-"+version, name)
	require.NoError(t, installLocked(root, executable, packagePath+"@"+version, true))
	return executable
}

// installLocked runs `go install` in one test process at a time.
func installLocked(root, executable, target string, isImmutable bool) error {
	directory := filepath.Dir(executable)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Stat(executable); err == nil && isImmutable {
		return nil
	}
	// A profile-guided build shares no package with the tests, and would take minutes of their timeouts.
	command := exec.Command("go", "install", "-buildvcs=false", "-pgo=off", target)
	command.Dir, command.Env = root, append(os.Environ(), "GOBIN="+directory)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go install %s: %w\n%s", target, err, output)
	}
	return nil
}
