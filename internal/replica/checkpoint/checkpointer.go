package checkpoint

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// reducedChunkSize fits the body limit of 1 MiB that a gateway may have gained since the member's start.
// Such chunks are too small for the rateController's measurements, so uploads are slower.
const reducedChunkSize = 512 << 10

var errSuperseded = errors.New("checkpoint was cancelled through the log")

// Log is a member's access to the replicated catalog.
type Log interface {
	// GetCatalog returns the catalog as applied by this member.
	GetCatalog() catalog.Catalog
	// ProposeOperation returns nil once this member has applied operation, with
	// or without effect. It retries until ctx ends.
	ProposeOperation(ctx context.Context, operation catalog.Operation) error
}

// Config configures a Checkpointer.
type Config struct {
	Policy
	Scheduler  scheduler.Scheduler
	Repository *Repository
	Log        Log
	LogStore   *logstore.Store
	History    *History
	Logger     *slog.Logger
	MemberID   uint64
	FS         vfs.FS
	// Directory holds the snapshot during an upload, on the database's file system.
	Directory string
	// CatalogChanged makes Run read the catalog before its next poll.
	CatalogChanged scheduler.Signal
	// RestoredFiles are the files from which the open database was restored, if any.
	RestoredFiles []File
	// IsDatabaseNew is set if the open database was restored or was empty, and so has no file of an earlier upload.
	IsDatabaseNew bool
	// WriteSnapshot creates a copy of the database, and reads position and hash from the copy.
	WriteSnapshot func(directory string) (position, hash uint64, err error)
	// GetEntryChecksum, if set, returns the Manifest.EntryChecksum for a position.
	GetEntryChecksum func(position uint64) uint32
	// GetRevisionAndDate, if set, returns Manifest.MaxRevision and Manifest.MaxDate.
	GetRevisionAndDate func() (revision, date int64)
	// ValidateFile checks the internal checksums of an immutable database file.
	ValidateFile func(path string) error
	// FindIndexOffset returns the start of UnitTable.Index in a blob file. Without it, no file gets a unit table.
	FindIndexOffset func(path string) (int64, error)
	// GetPeerIDs returns the other members that appear to serve.
	GetPeerIDs       func() []uint64
	IsStoreReachable func() bool
	// IsDistant reports whether other members are in a region that is nearer to the store.
	IsDistant func() bool
	// HasLogQueue reports whether the entries of the log wait on the links that limit this member.
	HasLogQueue func() bool
	// IsRestoring reports whether a member appears to be replacing its database.
	IsRestoring func(memberID uint64) bool
	// GetDamagedPosition returns the highest applied position that a restore cannot read, or 0.
	GetDamagedPosition func() uint64
}

// Checkpointer takes checkpoints and verifies those of other members. The
// catalog admits one at a time, so ranks and delays only avoid wasted work.
type Checkpointer struct {
	config     Config
	limiter    rateLimiter
	localFiles map[string]File
	// The pacers keep their measurements from one checkpoint to the next.
	uplink, downlink *linkPacer

	// startTime begins the interval while there is no checkpoint.
	startTime time.Duration
	// lastPending was first seen at pendingTime.
	lastPending catalog.Checkpoint
	pendingTime time.Duration
	// notDueTime is the last time at which no checkpoint was due.
	notDueTime time.Duration
	// unresumableID is an own checkpoint that has no progress record.
	unresumableID uint64
	hasCopyFailed bool
}

// NewCheckpointer returns a checkpointer for one open database.
func NewCheckpointer(config Config) *Checkpointer {
	config.Policy = config.applyDefaults()
	return &Checkpointer{
		config:     config,
		limiter:    rateLimiter{scheduler: config.Scheduler},
		uplink:     newLinkPacer(config.Scheduler, config.History.getTotalBytes, config.HasLogQueue),
		downlink:   newLinkPacer(config.Scheduler, config.History.getTotalBytes, config.HasLogQueue),
		localFiles: indexFiles(config.RestoredFiles),
	}
}

// Run returns when ctx ends, or with ErrLocalDamage.
func (c *Checkpointer) Run(ctx context.Context) error {
	c.startTime = c.config.Scheduler.Now()
	c.notDueTime = c.startTime
	if c.config.Log.GetCatalog().GetNewest().ID == 0 {
		c.startTime -= c.measureLogAge(ctx)
	}
	for {
		if err := c.runCheckpointStep(ctx); err != nil {
			return err
		}
		if err := c.config.CatalogChanged.Wait(ctx, c.config.GetPollInterval()); err != nil {
			return err
		}
	}
}

func (c *Checkpointer) runCheckpointStep(ctx context.Context) error {
	current, now := c.config.Log.GetCatalog(), c.config.Scheduler.Now()
	pending := current.Pending
	if !c.config.IsStoreReachable() {
		c.pendingTime, c.notDueTime = now, now // Nobody can make progress in an outage.
		return nil
	}
	if pending != c.lastPending {
		c.lastPending, c.pendingTime, c.notDueTime = pending, now, now
	}
	isOwn := pending.AuthorID == c.config.MemberID
	hash, isHashKnown := c.config.History.GetHash(pending.Position)
	if pending.IsPublished && isHashKnown {
		// The author verifies its own checkpoint only if no other member does. It
		// then compares the snapshot's content with what it computed in memory.
		if isOwn && len(c.config.GetPeerIDs()) > 0 && now-c.pendingTime < c.config.getStallTimeout()/2 {
			return nil
		}
		return c.verifyPending(ctx, pending, hash)
	}
	// An own pending checkpoint is left from a process that has ended.
	if isOwn && !pending.IsPublished && pending.ID != c.unresumableID {
		return c.resumeCheckpoint(ctx, pending)
	}
	isInProgress := pending.ID != 0 && !isOwn && now-c.pendingTime < c.getSilenceTimeout(pending)
	if isInProgress || (pending.ID == 0 && !c.isDue(current)) {
		c.notDueTime = now
		return nil
	}
	if now-c.notDueTime < c.config.getTakeoverDelay(c.getRank(current), c.estimateUploadBytes(current)) {
		return nil
	}
	return c.takeCheckpoint(ctx, current.LastID+1)
}

// estimateUploadBytes returns what a checkpoint costs a member that has not written its parent.
// One that was restored from the newest checkpoint has the store copy most of its files.
func (c *Checkpointer) estimateUploadBytes(current catalog.Catalog) uint64 {
	newestID := current.GetNewest().ID
	if slices.ContainsFunc(c.config.RestoredFiles, func(file File) bool { return file.OwnerID == newestID }) {
		return 0
	}
	return current.GetFallback().Size
}

// getSilenceTimeout returns how long pending may show no progress. An author gets
// time for a restart while its upload has averaged half of the upload rate, since
// a takeover discards that work. The age is in log time, so that restarts of this
// member cannot extend the wait for an author that never returns. An author that
// restores has lost that work already.
func (c *Checkpointer) getSilenceTimeout(pending catalog.Checkpoint) time.Duration {
	isResumable := !pending.IsPublished && !c.config.IsRestoring(pending.AuthorID)
	if isResumable && c.measureAge(pending) < 2*c.config.estimateUploadTime(pending.Size) {
		return restartTimeoutFactor * c.config.getStallTimeout()
	}
	return c.config.getStallTimeout()
}

// measureAge counts from the last change of the pending checkpoint if a wrong date of
// the store has put the start in the future.
func (c *Checkpointer) measureAge(checkpoint catalog.Checkpoint) time.Duration {
	if age := c.config.Repository.store.Clock.EstimateTime().Sub(time.UnixMilli(checkpoint.StartedAt)); age >= -objectstore.MaxClockStep {
		return max(0, age)
	}
	return c.config.Scheduler.Now() - c.pendingTime
}

func (c *Checkpointer) verifyPending(ctx context.Context, pending catalog.Checkpoint, hash uint64) error {
	if hash == pending.Hash {
		return c.config.Log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.Verify, ID: pending.ID, Hash: hash})
	}
	c.config.Logger.Error("rejecting a checkpoint with another state hash", "checkpoint_id", pending.ID, "position", pending.Position)
	return c.config.Log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.Abort, ID: pending.ID})
}

func (c *Checkpointer) isDue(current catalog.Catalog) bool {
	// Damage is repaired once two usable checkpoints are above it.
	fallback := current.GetFallback()
	hasDamage := slices.ContainsFunc(current.Verified, func(checkpoint catalog.Checkpoint) bool { return checkpoint.IsDamaged && checkpoint.ID > fallback.ID })
	if hasDamage || fallback.Position < c.config.GetDamagedPosition() {
		return true
	}
	newest := current.GetNewest()
	age := c.config.Scheduler.Now() - c.startTime
	if newest.ID != 0 {
		age = c.measureAge(newest)
	}
	entryCount, byteCount := c.config.History.measureGrowth(newest.Position)
	return entryCount > 0 && (age >= c.config.Interval || entryCount >= c.config.LogEntries || byteCount >= c.config.LogBytes)
}

// getRank orders the members for the next checkpoint. The parent's author is
// first, because only its files match the parent's. The newest one's author is
// last, so that the two checkpoints come from different disks. Otherwise higher
// IDs precede: the log's core and parents have the lowest, and need their links.
// A distant member follows all others, because its upload would cross the link that carries its region's log.
func (c *Checkpointer) getRank(current catalog.Catalog) int {
	parentAuthorID, newestAuthorID := current.GetFallback().AuthorID, current.GetNewest().AuthorID
	getPriority := func(memberID uint64) int {
		switch memberID {
		case parentAuthorID:
			return 0
		case newestAuthorID:
			return 2
		}
		return 1
	}
	rank, ownPriority := 0, getPriority(c.config.MemberID)
	peerIDs := c.config.GetPeerIDs()
	for _, peerID := range peerIDs {
		if priority := getPriority(peerID); priority < ownPriority || (priority == ownPriority && peerID > c.config.MemberID) {
			rank++
		}
	}
	if parentAuthorID != 0 && ownPriority != 0 && !slices.Contains(peerIDs, parentAuthorID) {
		rank++ // The parent's author may be restarting.
	}
	if c.config.IsDistant() {
		rank += len(peerIDs) + 2
	}
	return rank
}

func (c *Checkpointer) takeCheckpoint(ctx context.Context, id uint64) error {
	start := catalog.Operation{Kind: catalog.Start, ID: id, AuthorID: c.config.MemberID, Token: c.config.Scheduler.Uint64()}
	if err := c.config.Log.ProposeOperation(ctx, start); err != nil {
		return err
	}
	pending := c.config.Log.GetCatalog().Pending
	if pending.ID != id || pending.Token != start.Token {
		return nil // Another member started first.
	}
	return c.completeCheckpoint(ctx, pending, newProgressRecord())
}

func (c *Checkpointer) resumeCheckpoint(ctx context.Context, pending catalog.Checkpoint) error {
	// A new database numbers its files anew, so their chunks would conflict with the uploaded ones.
	if c.config.IsDatabaseNew {
		c.config.Logger.Info("cancelling a checkpoint whose database was replaced", "checkpoint_id", pending.ID)
		return c.config.Log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.Abort, ID: pending.ID})
	}
	progress := c.config.Repository.loadProgressRecord(ctx, pending.ID)
	if progress == nil {
		c.unresumableID = pending.ID
		return ctx.Err()
	}
	// This prevents a takeover, and ensures that the snapshot flushes. The first flush starts
	// a MANIFEST with a new name, whose objects cannot conflict with the earlier snapshot's.
	if err := c.config.Log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.Progress, ID: pending.ID, Size: pending.Size + 1}); err != nil {
		return err
	}
	if c.config.Log.GetCatalog().Pending.ID != pending.ID {
		return nil // Another member has taken over.
	}
	c.config.Logger.Info("resuming a checkpoint", "checkpoint_id", pending.ID)
	return c.completeCheckpoint(ctx, pending, progress)
}

// completeCheckpoint publishes or aborts pending, unless ctx ends.
func (c *Checkpointer) completeCheckpoint(ctx context.Context, pending catalog.Checkpoint, progress *progressRecord) error {
	err := c.uploadAndPublish(ctx, pending, progress)
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	c.config.Logger.Warn("checkpoint failed", "checkpoint_id", pending.ID, "error", err)
	if abortErr := c.config.Log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.Abort, ID: pending.ID}); abortErr != nil {
		return abortErr
	}
	if errors.Is(err, ErrLocalDamage) {
		return err
	}
	// Let another member try first: this one's disk may be full.
	return c.config.Scheduler.Sleep(ctx, c.config.getTakeoverDelay(2, c.config.Log.GetCatalog().GetFallback().Size))
}

func (c *Checkpointer) uploadAndPublish(ctx context.Context, pending catalog.Checkpoint, progress *progressRecord) error {
	if err := c.config.FS.RemoveAll(c.config.Directory); err != nil {
		return err
	}
	startTime := c.config.Scheduler.Now()
	transfer := &upload{config: &c.config, limiter: &c.limiter, localFiles: c.localFiles, progress: progress, writeObject: c.config.Repository.createObject}
	transfer.isOverdue, transfer.uplink, transfer.downlink = c.isOverdue(pending, progress), c.uplink, c.downlink
	if !c.hasCopyFailed {
		transfer.copySourceID = c.config.Log.GetCatalog().GetNewest().ID
	}
	var manifest Manifest
	group, groupContext := scheduler.NewGroup(ctx, c.config.Scheduler)
	reportContext, stopReports := c.config.Scheduler.WithCancel(groupContext)
	group.Go(func() (err error) {
		defer stopReports()
		manifest, err = transfer.run(groupContext, pending)
		return err
	})
	group.Go(func() error {
		c.saveEarlyProgress(reportContext, pending.ID, progress)
		return nil
	})
	group.Go(func() error { return c.reportProgress(reportContext, pending, transfer) })
	if err := errors.Join(group.Wait(), c.config.FS.RemoveAll(c.config.Directory)); err != nil {
		c.hasCopyFailed = c.hasCopyFailed || errors.Is(err, errCopyFailed)
		if errors.Is(err, objectstore.ErrTooLarge) && c.config.ChunkSize > reducedChunkSize {
			c.config.ChunkSize = reducedChunkSize
			c.config.Logger.Warn("uploading smaller chunks until the next start, which fails unless the store's body limit is raised", "chunk_bytes", reducedChunkSize)
		}
		return err
	}
	c.localFiles = indexFiles(manifest.Files)
	c.config.Logger.Info("uploaded a checkpoint", "checkpoint_id", pending.ID, "parent_id", pending.ParentID, "position", manifest.Position,
		"total_bytes", manifest.GetSize(), "uploaded_bytes", transfer.uploadedBytes.Load(), "copied_bytes", transfer.copiedBytes.Load(),
		"duration", c.config.Scheduler.Now()-startTime)
	return c.config.Log.ProposeOperation(ctx, catalog.Operation{
		Kind: catalog.Publish, ID: pending.ID, Position: manifest.Position, Hash: manifest.Hash, Size: uint64(manifest.GetSize()),
	})
}

// reportProgress keeps other members from taking over while transfer advances.
// It returns nil when ctx ends.
func (c *Checkpointer) reportProgress(ctx context.Context, pending catalog.Checkpoint, transfer *upload) error {
	var reportedBytes int64
	for c.config.Scheduler.Sleep(ctx, c.config.getStallTimeout()/6) == nil {
		if c.config.Log.GetCatalog().Pending.ID != pending.ID {
			return errSuperseded
		}
		if byteCount := transfer.processedBytes.Load(); byteCount > reportedBytes {
			reportedBytes = byteCount
			// These fail only when ctx ends.
			_ = transfer.progress.saveChanges(ctx, c.config.Repository, pending.ID)
			_ = c.config.Log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.Progress, ID: pending.ID, Size: pending.Size + uint64(byteCount)})
		}
	}
	return nil
}
