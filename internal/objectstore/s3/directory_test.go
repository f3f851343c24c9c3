package s3

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// TestPathFormat fixes the names of stored objects.
func TestPathFormat(t *testing.T) {
	assert.Equal(t, "log/00000000000012_/345_/678", formatPath("log/00000000000012345678"))
	assert.Equal(t, "cluster.json", formatPath("cluster.json"))
}

func FuzzParsePath(f *testing.F) {
	for _, key := range []string{"log/00000000000012345678", "00000000000012345678", "a/0000000000x012345678", "a/00000000000012345678/b"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		if strings.Contains(key, shardSuffix) {
			t.Skip("no key has the name of an inserted directory")
		}
		path := formatPath(key)
		assert.Equal(t, key, parsePath(path))
		for index := range len(path) {
			if path[index] == '/' {
				assert.True(t, strings.HasPrefix(key, parsePath(path[:index+1])), path[:index+1])
			}
		}
	})
}
