package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func runCommand(t *testing.T, environment []string, arguments ...string) (string, error) {
	command := testcluster.NewCommand(t, testTimeout, arguments...)
	command.Env = append(command.Env, environment...)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestInitTakesFlagsFromEnvironment(t *testing.T) {
	store := teststore.Start(t, teststore.Devstore)
	environment := []string{"TAILRACE_S3_ENDPOINT=" + store.Endpoint, "TAILRACE_STORE=s3://tailrace/variable"}
	for expected, arguments := range map[string][]string{
		"s3://tailrace/variable": {"init"},
		"s3://tailrace/flag":     {"init", "--store", "s3://tailrace/flag"},
	} {
		output, err := runCommand(t, environment, arguments...)
		require.NoError(t, err, output)
		assert.Contains(t, output, expected)
	}
}

func TestVersionFlagMatchesVersionCommand(t *testing.T) {
	expected, err := runCommand(t, nil, "version")
	require.NoError(t, err, expected)
	output, err := runCommand(t, nil, "--version")
	require.NoError(t, err, output)
	assert.Equal(t, expected, output)
}

func TestErrorsNameTheCause(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	environment := []string{
		"TAILRACE_S3_ENDPOINT=" + c.Store.Endpoint,
		"TAILRACE_LISTEN_CLIENT_URLS=http://" + teststore.ReserveAddress(t),
		"TAILRACE_CLIENT_PORT=" + getPort(t, c.Members[0].Address),
	}
	for expected, arguments := range map[string][]string{
		"already initialised":          {"init", "--store", devcluster.StoreURL},
		"bucket does not exist":        {"init", "--store", "s3://missing/prefix"},
		"s3://BUCKET/PREFIX":           {"init", "--store", "tailrace"},
		`"store" not set`:              {"init"},
		"segment size 1 ":              {"init", "--store", "s3://tailrace/new", "--segment-size", "1"},
		"not initialised":              {"serve", "--store", "s3://tailrace/typo", "--data-dir", "data"},
		"choose another --client-port": {"dev"},
		"--members must be":            {"dev", "--members", "0"},
		"must have the form none":      {"dev", "--store-latency", "20ms"},
		"unexpected argument":          {"dev", "7"},
		"--log-level must be":          {"version", "--log-level", "loud"},
		"pass --allow-insecure":        {"store", "--listen", ":0"},
	} {
		output, err := runCommand(t, environment, arguments...)
		assert.Error(t, err, arguments)
		assert.Contains(t, output, expected)
	}
}
