//go:build clients

package clients_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestReleaseImageUnpacksAndRuns(t *testing.T) {
	t.Parallel()
	const version = "v0.0.0-test"
	releaseDirectory, layout, bundle := "../../dist/"+version, t.TempDir()+":image", filepath.Join(t.TempDir(), "bundle")
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(releaseDirectory)) })
	// The build can outlast the timeout of runProgram.
	output, err := exec.CommandContext(t.Context(), "../../scripts/release", version, "linux/"+runtime.GOARCH).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "tailrace-"+version+"-linux-"+runtime.GOARCH+".tar.gz")

	testassert.RequireOK(runProgram(t.Context(), "skopeo", "copy", "oci-archive:"+releaseDirectory+"/tailrace-"+version+"-image.tar:"+version, "oci:"+layout))(t)
	testassert.RequireOK(runProgram(t.Context(), "umoci", "unpack", "--rootless", "--image", layout, bundle))(t)
	var config struct {
		Process struct {
			Args []string
			Cwd  string
		}
	}
	require.NoError(t, json.Unmarshal(testassert.RequireOK(os.ReadFile(filepath.Join(bundle, "config.json")))(t), &config))
	require.Equal(t, []string{"/tailrace", "serve"}, config.Process.Args)
	for _, executable := range []string{"/tailrace", "/tailrace-proxy"} {
		program := &exec.Cmd{Path: executable, Args: []string{executable, "--version"}, Dir: config.Process.Cwd, SysProcAttr: &syscall.SysProcAttr{Chroot: filepath.Join(bundle, "rootfs")}}
		if os.Geteuid() != 0 {
			program.Path, program.Dir, program.SysProcAttr = filepath.Join(bundle, "rootfs", executable), "", nil
		}
		require.Contains(t, string(testassert.RequireOK(program.Output())(t)), version)
	}
}
