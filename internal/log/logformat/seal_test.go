package logformat

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

var exampleSeal = Seal{ClusterID: 7, Position: 9, MoveID: 11, TargetURL: "s3://b/p"}

func TestSealFormat(t *testing.T) {
	object := EncodeSeal(exampleSeal)
	require.Equal(t, "TRLG\x80\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x00\x00\x00\x00\x09\x00\x00\x00\x00\x00\x00\x00\x0bs3://b/p", string(object[:len(object)-4]))
	_, err := DecodeEntry(object, 7, 9)
	require.Equal(t, &SealedError{exampleSeal}, err)

	requireNoSeal := func(object []byte, clusterID, position uint64) {
		_, err := DecodeEntry(object, clusterID, position)
		require.Error(t, err)
		require.NotErrorAs(t, err, new(*SealedError))
	}
	requireNoSeal(object, 8, 9)
	requireNoSeal(object, 7, 10)
	for index := range object {
		damaged := bytes.Clone(object)
		damaged[index] ^= 1
		requireNoSeal(damaged, 7, 9)
		requireNoSeal(object[:index], 7, 9)
	}
}

func FuzzDecodeSeal(f *testing.F) {
	f.Add(EncodeSeal(exampleSeal))
	f.Fuzz(func(t *testing.T, object []byte) {
		_, err := DecodeEntry(object, 7, 9)
		if sealed, isSeal := errors.AsType[*SealedError](err); isSeal {
			require.Equal(t, object, EncodeSeal(sealed.Seal))
		}
	})
}
