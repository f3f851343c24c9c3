package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func addVerified(t *testing.T, catalog *Catalog) Checkpoint {
	id := catalog.LastID + 1
	for _, kind := range []Kind{Start, Publish, Verify} {
		require.True(t, catalog.Apply(Operation{Kind: kind, ID: id, Position: 10 * id, Hash: id}, 0))
	}
	return catalog.GetNewest()
}

func TestConsecutiveCheckpointsAlternateLineages(t *testing.T) {
	var catalog Catalog
	var lineages, parentIDs []uint64
	for range 5 {
		checkpoint := addVerified(t, &catalog)
		lineages, parentIDs = append(lineages, checkpoint.Lineage), append(parentIDs, checkpoint.ParentID)
	}
	assert.Equal(t, []uint64{1, 2, 1, 2, 1}, lineages)
	assert.Equal(t, []uint64{0, 0, 1, 2, 3}, parentIDs)
}

func TestDamageStartsNewLineage(t *testing.T) {
	var catalog Catalog
	for range 3 {
		addVerified(t, &catalog)
	}
	require.True(t, catalog.Apply(Operation{Kind: MarkDamaged, ID: 1}, 0))
	assert.EqualValues(t, 2, catalog.GetNewest().ID, "checkpoint 3 may share objects with 1")
	assert.Zero(t, catalog.GetFallback())
	assert.False(t, catalog.IsDroppable(1))
	assert.Zero(t, addVerified(t, &catalog).ParentID)
	assert.True(t, catalog.IsDroppable(1))
}

func TestSupersededAuthorCannotPublish(t *testing.T) {
	var catalog Catalog
	require.True(t, catalog.Apply(Operation{Kind: Start, ID: 1, Token: 1}, 0))
	assert.False(t, catalog.Apply(Operation{Kind: Start, ID: 1, Token: 2}, 0))
	require.True(t, catalog.Apply(Operation{Kind: Start, ID: 2, Token: 2}, 0))
	assert.False(t, catalog.Apply(Operation{Kind: Publish, ID: 1}, 0))
	require.True(t, catalog.Apply(Operation{Kind: Publish, ID: 2, Hash: 7}, 0))
	assert.False(t, catalog.Apply(Operation{Kind: Verify, ID: 2, Hash: 8}, 0))
	assert.Empty(t, catalog.Verified)
}

func TestInvariantsHoldForAnyOperations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var catalog Catalog
		kinds := []Kind{Start, Start, Progress, Publish, Publish, Publish, Verify, Verify, Verify, Abort, MarkDamaged, Drop, Drop, Retain, Release}
		for step := range uint64(200) {
			operation := Operation{Kind: rapid.SampledFrom(kinds).Draw(t, "kind"), ID: catalog.LastID, Position: step}
			if operation.Kind == Start || operation.Kind >= MarkDamaged {
				operation.ID = catalog.LastID + 1 - rapid.Uint64Range(0, 5).Draw(t, "distance")
			}
			snapshot, encoded := catalog, catalog.Encode()
			if !catalog.Apply(operation, 0) {
				require.Equal(t, encoded, catalog.Encode())
			}
			require.Equal(t, encoded, snapshot.Encode(), "a copy is a snapshot")
			if parentID := catalog.Pending.ParentID; parentID != 0 {
				require.True(t, catalog.Contains(parentID) && !catalog.Find(parentID).IsDamaged)
			}
			if operation.Kind >= Drop {
				require.Equal(t, snapshot.GetNewest(), catalog.GetNewest())
				require.Equal(t, snapshot.GetFallback(), catalog.GetFallback())
			}
		}
		decoded, err := Decode(catalog.Encode())
		require.NoError(t, err)
		require.Equal(t, catalog.Encode(), decoded.Encode())
	})
}

func TestDecodeRefusesUnknownVersion(t *testing.T) {
	encoded := Operation{Kind: Start}.Encode()
	encoded[0]++
	_, err := DecodeOperation(encoded)
	require.ErrorContains(t, err, "unknown format version 2")
}

func FuzzDecodeOperation(f *testing.F) {
	f.Add(Operation{Kind: Publish, ID: 3, Position: 9, Hash: 1, Size: 2}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if operation, err := DecodeOperation(data); err == nil {
			require.Equal(t, data, operation.Encode())
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(Catalog{LastID: 2, Pending: Checkpoint{ID: 2}, Verified: []Checkpoint{{ID: 1, IsPublished: true}}}.Encode())
	f.Add(Catalog{LastID: 9, Retained: []RetainedCheckpoint{{ID: 4, Position: 7, StartedAt: 1}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if catalog, err := Decode(data); err == nil {
			decoded, err := Decode(catalog.Encode())
			require.NoError(t, err)
			require.Equal(t, catalog, decoded)
		}
	})
}
