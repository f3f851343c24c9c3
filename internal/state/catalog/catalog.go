// Package catalog is the replicated list of checkpoints. It is part of the
// state machine: Apply is a pure function of the operations in the log.
package catalog

import "slices"

// Kind identifies an Operation.
type Kind uint8

// The values are stored in the log.
const (
	// Start begins checkpoint ID, which must be LastID+1, and cancels the pending one.
	Start Kind = iota + 1
	// Progress reports that the upload of the pending checkpoint has advanced.
	Progress
	// Publish reports that the pending checkpoint was uploaded and read back.
	Publish
	// Verify reports that a member computed the published checkpoint's Hash too.
	Verify
	// Abort cancels the pending checkpoint.
	Abort
	// MarkDamaged marks verified checkpoint ID and all others of its lineage.
	MarkDamaged
	// Drop removes a checkpoint that is older than two usable ones.
	Drop
	// Retain is Drop, except that the checkpoint's objects stay for the recovery window.
	// It and Release need feature version 3.
	Retain
	// Release removes a retained checkpoint.
	Release
)

var kindNames = map[Kind]string{
	Start: "Start", Progress: "Progress", Publish: "Publish", Verify: "Verify", Abort: "Abort", MarkDamaged: "MarkDamaged", Drop: "Drop",
	Retain: "Retain", Release: "Release",
}

func (k Kind) String() string { return kindNames[k] }

// Operation is a log command. One whose precondition fails has no effect, so
// repeating an operation is safe.
type Operation struct {
	Kind Kind
	ID   uint64
	// AuthorID and Token (Start) name the member and its attempt.
	AuthorID, Token uint64
	// Position (Publish) is the last log position in the checkpoint.
	Position uint64
	// Hash (Publish, Verify) is the state hash at Position.
	Hash uint64
	// Size is the number of bytes processed so far (Progress), or in the checkpoint (Publish).
	Size uint64
}

// Checkpoint describes one checkpoint. ID 0 means none.
type Checkpoint struct {
	ID, AuthorID, Token uint64
	// ParentID names the only checkpoint whose objects this one may reuse.
	ParentID uint64
	// Lineage is the ID of the first ancestor. Checkpoints of different
	// lineages share no object.
	Lineage              uint64
	Position, Hash, Size uint64
	// StartedAt is the log's date at Start, in Unix milliseconds.
	StartedAt              int64
	IsPublished, IsDamaged bool
}

// Catalog decides which checkpoint objects may be deleted. The zero value is
// an empty catalog. Apply never modifies shared memory, so a copy is a snapshot.
//
// An object is named after the checkpoint that uploads it, and IDs are never
// reused. Only the pending checkpoint adds references, and only to its own
// objects or those of its parent, which stays in Verified meanwhile. So an
// object of a checkpoint up to LastID that is neither pending nor referenced
// from Verified or Retained stays unreferenced, however old the snapshot that shows it.
//
// A checkpoint never has the lineage of its predecessor. The two newest thus
// share no object, and one damaged object cannot destroy both.
type Catalog struct {
	LastID  uint64
	Pending Checkpoint
	// Verified is in ascending order of ID and of position.
	Verified []Checkpoint
	// Retained, in the same order, serves only readers of earlier states. Members never restore one.
	Retained []RetainedCheckpoint
}

// Apply executes operation at date, and reports whether its precondition held.
func (c *Catalog) Apply(operation Operation, date int64) bool {
	isPending := operation.ID != 0 && operation.ID == c.Pending.ID
	isUploading := isPending && !c.Pending.IsPublished
	switch {
	case operation.Kind == Start && operation.ID == c.LastID+1:
		c.start(operation, date)
	case operation.Kind == Progress && isUploading:
		c.Pending.Size = operation.Size
	case operation.Kind == Publish && isUploading && operation.Position >= c.GetNewest().Position:
		c.Pending.IsPublished = true
		c.Pending.Position, c.Pending.Hash, c.Pending.Size = operation.Position, operation.Hash, operation.Size
	case operation.Kind == Verify && isPending && c.Pending.IsPublished && operation.Hash == c.Pending.Hash:
		c.Verified = append(slices.Clone(c.Verified), c.Pending)
		c.Pending = Checkpoint{}
	case operation.Kind == Abort && isPending:
		c.Pending = Checkpoint{}
	case operation.Kind == MarkDamaged && c.Contains(operation.ID):
		c.markDamaged(c.Find(operation.ID).Lineage)
	case operation.Kind == Drop && c.IsDroppable(operation.ID):
		c.drop(operation.ID)
	case operation.Kind == Retain && c.IsDroppable(operation.ID):
		c.retain(c.Find(operation.ID))
	case operation.Kind == Release && c.IsRetained(operation.ID):
		c.Retained = slices.DeleteFunc(slices.Clone(c.Retained), func(retained RetainedCheckpoint) bool { return retained.ID == operation.ID })
	default:
		return false
	}
	return true
}

func (c *Catalog) start(operation Operation, date int64) {
	c.LastID = operation.ID
	c.Pending = Checkpoint{ID: operation.ID, AuthorID: operation.AuthorID, Token: operation.Token, Lineage: operation.ID, StartedAt: date}
	if parent := c.GetFallback(); parent.ID != 0 {
		c.Pending.ParentID, c.Pending.Lineage = parent.ID, parent.Lineage
	}
}

func (c *Catalog) drop(id uint64) {
	c.Verified = slices.DeleteFunc(slices.Clone(c.Verified), func(checkpoint Checkpoint) bool { return checkpoint.ID == id })
}

func (c *Catalog) markDamaged(lineage uint64) {
	c.Verified = slices.Clone(c.Verified)
	for index := range c.Verified {
		if c.Verified[index].Lineage == lineage {
			c.Verified[index].IsDamaged = true
		}
	}
	if c.Pending.Lineage == lineage {
		c.Pending = Checkpoint{}
	}
}

// GetNewest returns the newest verified checkpoint that is not damaged.
func (c Catalog) GetNewest() Checkpoint {
	return c.findUsable(0)
}

// GetFallback returns the newest usable checkpoint that shares no object with
// GetNewest. The log above it must be kept, and it is the next one's parent.
func (c Catalog) GetFallback() Checkpoint {
	return c.findUsable(c.GetNewest().Lineage)
}

func (c Catalog) findUsable(excludedLineage uint64) Checkpoint {
	for _, checkpoint := range slices.Backward(c.Verified) {
		if !checkpoint.IsDamaged && checkpoint.Lineage != excludedLineage {
			return checkpoint
		}
	}
	return Checkpoint{}
}

// Find returns verified checkpoint id, or the zero value.
func (c Catalog) Find(id uint64) Checkpoint {
	for _, checkpoint := range c.Verified {
		if checkpoint.ID == id {
			return checkpoint
		}
	}
	return Checkpoint{}
}

// Contains reports whether checkpoint id is verified and not yet dropped.
func (c Catalog) Contains(id uint64) bool { return c.Find(id).ID != 0 }

// IsDroppable reports whether Drop would remove checkpoint id.
func (c Catalog) IsDroppable(id uint64) bool {
	return c.Contains(id) && id < c.GetFallback().ID && id != c.Pending.ParentID
}
