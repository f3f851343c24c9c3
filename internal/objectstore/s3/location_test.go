package s3

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
)

func TestParseLocation(t *testing.T) {
	for storeURL, expectedPrefix := range map[string]string{"s3://bucket": "", "s3://bucket/": "", "s3://bucket/a/b": "a/b/", "s3://bucket/a/": "a/"} {
		location, err := ParseLocation(storeURL)
		require.NoError(t, err)
		assert.Equal(t, objectstore.Location{Scheme: "s3", Bucket: "bucket", Prefix: expectedPrefix}, location)
	}
	for _, storeURL := range []string{"", "bucket/a", "http://bucket/a", "s3://", "s3://Bucket", "s3://bucket//", "s3://bucket/a//b", "s3://bucket/../a", "s3://bucket/a?b", "s3://bucket/a\n"} {
		_, err := ParseLocation(storeURL)
		assert.ErrorContains(t, err, "store URL", storeURL)
	}
}

func FuzzParseLocation(f *testing.F) {
	f.Add("s3://bucket/a/b/")
	f.Fuzz(func(t *testing.T, storeURL string) {
		location, err := ParseLocation(storeURL)
		if err != nil {
			return
		}
		reparsed, err := ParseLocation(location.String())
		require.NoError(t, err)
		assert.Equal(t, location, reparsed)
	})
}
