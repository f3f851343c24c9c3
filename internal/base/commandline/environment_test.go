package commandline

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runServe returns the list flag of a subcommand, and its log.
func runServe(t *testing.T, arguments ...string) (urls []string, log string, err error) {
	defer slog.SetDefault(slog.Default())
	root, logPath := &cobra.Command{Use: "tailrace"}, filepath.Join(t.TempDir(), "log")
	ConfigureRoot(root)
	serve, other := &cobra.Command{Use: "serve", Run: func(*cobra.Command, []string) {}}, &cobra.Command{Use: "other"}
	serve.Flags().StringSliceVar(&urls, "listen-client-urls", nil, "")
	serve.Flags().String("trusted-ca-file", "", "")
	other.Flags().String("trusted", "", "")
	root.AddCommand(serve, other)
	root.SetArgs(append([]string{"serve", "--log-outputs", logPath}, arguments...))
	err = root.Execute()
	content, readErr := os.ReadFile(logPath)
	require.NoError(t, readErr)
	return urls, string(content), err
}

func TestMisspelledVariableIsRefused(t *testing.T) {
	for _, variable := range []string{"TAILRACE_TRUSTED_CA", "TAILRACE_TRUSTED_CA_FIEL", "TAILRACE_TRUSTEDCA_FILE"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "ca.pem")
			_, _, err := runServe(t)
			require.ErrorContains(t, err, variable+" belongs to no flag: rename it to TAILRACE_TRUSTED_CA_FILE")
		})
	}
}

func TestOnlyUnknownVariablesCauseAWarning(t *testing.T) {
	for _, variable := range []string{"TAILRACE_TRUSTED", "TAILRACE_SERVICE_HOST", "TAILRACE_PORT", "TAILRACE_PEERS_PORT_2380_TCP_ADDR", "TAILRACE_UNKNOWN"} {
		t.Setenv(variable, "secret")
	}
	_, log, err := runServe(t)
	require.NoError(t, err)
	assert.Regexp(t, `^[^\n]*variable=TAILRACE_UNKNOWN\n$`, log)
}

func TestListsMayHaveSpaces(t *testing.T) {
	t.Setenv("TAILRACE_LISTEN_CLIENT_URLS", " http://a:1, http://b:2 ,")
	for _, arguments := range [][]string{nil, {"--listen-client-urls", "http://a:1, http://b:2"}} {
		urls, _, err := runServe(t, arguments...)
		require.NoError(t, err)
		assert.Equal(t, []string{"http://a:1", "http://b:2"}, urls)
	}
}
