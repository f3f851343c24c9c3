package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func executeBench(arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs(append([]string{"bench"}, arguments...))
	err := root.Execute()
	return output.String(), err
}

func TestBenchFailsOnWrongAnswer(t *testing.T) {
	inputPath, outputPath := filepath.Join(t.TempDir(), "shard.json"), filepath.Join(t.TempDir(), "merged.json.gz")
	const report = `{"version":1,"shards":[{"config":{"ShardCount":1},"violations":{"counts":{"watch-gap":2}}}]}`
	require.NoError(t, os.WriteFile(inputPath, []byte(report), 0o600))

	output, err := executeBench("merge", inputPath, "--json", outputPath)
	require.EqualError(t, err, "2 wrong answers")
	assert.Contains(t, output, "sustained: no")
	merged, err := readReportFile(outputPath)
	require.NoError(t, err)
	assert.EqualValues(t, 2, merged.Summary.CountWrongAnswers())
}

func TestBenchRefusesBadFlags(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"expected i/n":       {"--shard", "3"},
		"needs --start-time": {"--shard", "0/2"},
		"expected a size":    {"--data-size", "large"},
		"exclude each other": {"preload", "--data-size", "1GB", "--keys", "100"},
		"no PEM certificate": {"--cacert", "bench_test.go"},
		"scale is -1":        {"--scale", "-1"},
	} {
		// With no endpoint port to reach, a flag that is wrongly accepted still starts no load.
		_, err := executeBench(append(arguments, "--endpoints", "127.0.0.1:0")...)
		assert.ErrorContains(t, err, expected)
	}
}
