//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// The values of --faults.
const (
	// faultRestart kills the member while the log-only members write all of 1x, and starts it after --downtime.
	faultRestart = "restart"
	// faultWipe kills it under those writes, deletes its data directory and starts it at once.
	faultWipe = "wipe"
	// faultWipeAfterPreload is faultWipe without writes, as soon as the preload has ended.
	faultWipeAfterPreload = "wipe-after-preload"
)

// rawDownloadConcurrency is the number of GETs in flight, the same as in a member's restore.
const rawDownloadConcurrency = 32

var (
	faultNames = []string{faultRestart, faultWipe, faultWipeAfterPreload}

	replayPattern  = regexp.MustCompile(`time=(\S+) .*msg="catching up".* position=\d+(?: revision=(\d+))?(?s:.*?)time=(\S+) .*msg="serving clients".* revision=(\d+)`)
	restorePattern = regexp.MustCompile(`msg="restored a checkpoint" checkpoint_id=(\d+)`)
)

// recoveryResult describes one start of the member after a fault. Times are in seconds.
type recoveryResult struct {
	Member string `json:"member"`
	Fault  string `json:"fault"`
	// StartTime runs from the start of the process until it serves, and ReplayTime from the open of the database.
	StartTime  float64 `json:"start_seconds"`
	ReplayTime float64 `json:"replay_seconds"`
	// ReplayedWrites counts the revisions that the replay created, and ReplayScale is their rate relative to that of 1x.
	ReplayedWrites int64   `json:"replayed_writes"`
	ReplayScale    float64 `json:"replay_scale"`
	// CheckpointBytes and RawDownloadTime are 0 if the member restored no checkpoint.
	CheckpointBytes int64   `json:"checkpoint_bytes"`
	RawDownloadTime float64 `json:"raw_download_seconds"`
}

func (r *recoveryResult) format() string {
	text := fmt.Sprintf("%s after %s: serves after %.1f s; replayed %d writes in %.1f s, at %.1fx", r.Member, r.Fault, r.StartTime, r.ReplayedWrites, r.ReplayTime, r.ReplayScale)
	if r.CheckpointBytes > 0 {
		text += fmt.Sprintf("; %.2f times a raw download of its %.1f GB in %.1f s", r.StartTime/r.RawDownloadTime, float64(r.CheckpointBytes)/1e9, r.RawDownloadTime)
	}
	return text + "\n"
}

// measureRecovery injects fault and times the member's start.
func (b *bed) measureRecovery(ctx context.Context, fault string) (recoveryResult, error) {
	r := recoveryResult{Member: b.executable, Fault: fault}
	if fault != faultWipeAfterPreload {
		if err := b.setLogOnlyScale(ctx, memberCount/(memberCount-1.0)); err != nil {
			return r, err
		}
	}
	b.member.Kill()
	delete(b.servers, memberName)
	var err error
	if fault == faultRestart {
		err = b.sleepUntil(ctx, time.Now().Add(b.downtime))
	} else {
		err = os.RemoveAll(b.getMemberDirectory())
	}
	earlierLog, readErr := os.ReadFile(b.getLogPath(memberName))
	if err := errors.Join(err, readErr); err != nil {
		return r, err
	}
	start := time.Now()
	if err := b.startMember(ctx, b.limitPrefix, b.memberCores); err != nil {
		return r, err
	}
	r.StartTime = time.Since(start).Seconds()
	wholeLog, err := os.ReadFile(b.getLogPath(memberName))
	if err := errors.Join(err, b.setLogOnlyScale(ctx, 0), b.waitForLinks(ctx)); err != nil {
		return r, err
	}
	return r, b.describeStart(ctx, string(wholeLog[len(earlierLog):]), &r)
}

// describeStart completes r from the log of one start.
func (b *bed) describeStart(ctx context.Context, startLog string, r *recoveryResult) error {
	match := replayPattern.FindStringSubmatch(startLog)
	if match == nil {
		return fmt.Errorf("the member's log does not show its replay:\n%s", startLog)
	}
	replayStart, startErr := time.Parse(time.RFC3339Nano, match[1])
	replayEnd, endErr := time.Parse(time.RFC3339Nano, match[3])
	if err := errors.Join(startErr, endErr); err != nil {
		return err
	}
	r.ReplayTime = replayEnd.Sub(replayStart).Seconds()
	if firstRevision, err := strconv.ParseInt(match[2], 10, 64); err == nil { // Release 0.1.2 does not log it.
		lastRevision, _ := strconv.ParseInt(match[4], 10, 64) // The pattern matches only digits.
		r.ReplayedWrites = lastRevision - firstRevision
		r.ReplayScale = float64(r.ReplayedWrites) / max(r.ReplayTime, time.Millisecond.Seconds()) / b.load.WriteRate
	}
	if match = restorePattern.FindStringSubmatch(startLog); match == nil {
		return nil
	}
	checkpointID, _ := strconv.ParseUint(match[1], 10, 64) // The pattern matches only digits.
	return b.timeRawDownload(ctx, checkpointID, r)
}

// timeRawDownload copies the objects of a checkpoint to files beside the member's, and checks nothing.
func (b *bed) timeRawDownload(ctx context.Context, checkpointID uint64, r *recoveryResult) error {
	store, err := devcluster.OpenStore(ctx, storeEndpoint, devcluster.StoreURL, "raw-download")
	if err != nil {
		return err
	}
	identity, err := cluster.Load(ctx, store)
	if err != nil {
		return err
	}
	manifest, err := checkpoint.NewRepository(scheduler.System{}, store, store, identity.ClusterID, slog.Default()).ReadManifest(ctx, checkpointID)
	if err != nil {
		return err
	}
	directory := filepath.Join(b.directory, "raw-download")
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	listed := manifest.ListChunks()
	chunks := make(chan checkpoint.Chunk, len(listed))
	for _, chunk := range listed {
		chunks <- chunk
	}
	close(chunks)
	start := time.Now()
	var workers errgroup.Group
	for worker := range rawDownloadConcurrency {
		workers.Go(func() error { return copyChunks(ctx, store, chunks, filepath.Join(directory, strconv.Itoa(worker))) })
	}
	err = workers.Wait()
	r.CheckpointBytes, r.RawDownloadTime = manifest.GetSize(), time.Since(start).Seconds()
	return errors.Join(err, os.RemoveAll(directory))
}

// copyChunks appends objects to a new file at path until chunks is empty, and syncs it.
func copyChunks(ctx context.Context, store objectstore.Store, chunks <-chan checkpoint.Chunk, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var buffer []byte
	for chunk := range chunks {
		buffer = slices.Grow(buffer[:0], int(chunk.Size))[:chunk.Size]
		if err := store.GetRange(ctx, chunk.Key, 0, buffer); err != nil {
			return err
		}
		if _, err := file.Write(buffer); err != nil {
			return err
		}
	}
	return file.Sync()
}
