package tailrace_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace"
)

func TestSecondPathToDataDirectoryIsRefused(t *testing.T) {
	config := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{}).Configs[0]
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(config.DataDirectory, link))
	config.Name, config.DataDirectory = "second", link
	second, err := tailrace.Start(t.Context(), config)
	if err == nil {
		_ = second.Stop()
	}
	require.ErrorContains(t, err, "--data-dir")
}

func TestRunReturnsNilAtDeadline(t *testing.T) {
	config := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{}).Configs[0]
	config.Name, config.DataDirectory = "second", t.TempDir()
	for _, timeout := range []time.Duration{0, 2 * time.Second} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		require.NoError(t, tailrace.Run(ctx, config))
		cancel()
	}
}
