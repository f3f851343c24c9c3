package maintenance

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/state/catalog"
)

func TestWindowBasesAreOldestAndNextUndamagedCheckpoint(t *testing.T) {
	assert.Empty(t, findWindowBaseIDs(catalog.Catalog{}))
	verified := []catalog.Checkpoint{{ID: 1, IsDamaged: true}, {ID: 2, IsDamaged: true}, {ID: 3}, {ID: 4}}
	assert.Equal(t, []uint64{1, 3}, findWindowBaseIDs(catalog.Catalog{Verified: verified}))
}
