package etcdsnapshot

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// buildDatabase returns a database without a checksum, with one put for each revision from 2 on.
func buildDatabase(t *testing.T, keyCount int) []byte {
	database := testassert.RequireOK(bbolt.Open(filepath.Join(t.TempDir(), "db"), 0o600, &bbolt.Options{NoSync: true}))(t)
	defer database.Close()
	require.NoError(t, database.Update(func(tx *bbolt.Tx) error {
		bucket := testassert.RequireOK(tx.CreateBucket([]byte(keyBucket)))(t)
		for revision := int64(2); revision < int64(keyCount)+2; revision++ {
			changeID := binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(nil, uint64(revision)), '_'), 0)
			keyValue := &mvccpb.KeyValue{Key: changeID, Value: make([]byte, 1000), CreateRevision: revision, ModRevision: revision, Version: 1}
			require.NoError(t, bucket.Put(changeID, testassert.RequireOK(proto.Marshal(keyValue))(t)))
		}
		return nil
	}))
	var content bytes.Buffer
	require.NoError(t, database.View(func(tx *bbolt.Tx) error {
		_, err := tx.WriteTo(&content)
		return err
	}))
	return content.Bytes()
}

func TestOpenNamesWhatIsWrongWithFile(t *testing.T) {
	database := buildDatabase(t, 500)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	testassert.RequireOK(compressor.Write(database))(t)
	require.NoError(t, compressor.Close())
	open := func(content []byte, options Options) (*Snapshot, error) {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return Open(path, options)
	}

	for _, test := range []struct {
		content         []byte
		skipsHashCheck  bool
		expectedMessage string
	}{
		{nil, false, "expected a file from `etcdctl snapshot save`"},
		{compressed.Bytes(), false, "unpack a compressed file"},
		{compressed.Bytes(), true, "unpack a compressed file"},
		{database, false, "needs --skip-hash-check"},
		{append(bytes.Clone(database), make([]byte, 32)...), false, "file is damaged"},
		{database[:len(database)/2], true, "damaged"},
		{database[:100], true, "damaged"},
	} {
		_, err := open(test.content, Options{SkipsHashCheck: test.skipsHashCheck})
		require.ErrorContains(t, err, test.expectedMessage)
	}
	snapshot := testassert.RequireOK(open(database, Options{SkipsHashCheck: true}))(t)
	defer snapshot.Close()
	require.EqualValues(t, 500, snapshot.GetSummary().KeyCount)
}
