package move

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/audit"
)

const (
	// minFeatureVersion excludes the releases whose members ignore cluster.MoveKey, and could continue the source's log above its seals.
	minFeatureVersion = 5
	// maxReplayedBytes bounds the checkpoint that is downloaded only to learn whether the members' records are outdated.
	maxReplayedBytes = 256 << 20
	// failedStoreTimeout bounds a check of a log store of the source, which may have failed.
	failedStoreTimeout = 5 * time.Second
)

// runChecks precedes the seal, which cannot be undone.
func (p *Plan) runChecks(ctx context.Context) error {
	checks := []func(context.Context) error{p.checkFeatureVersion, p.checkSourceWrites}
	if p.Source.Move.ID == 0 { // Otherwise the others have passed before.
		checks = append(checks, p.checkStopReports, p.checkEarlierLogStores, p.checkTarget, p.checkNewPrefixesAreOutside)
	}
	for _, check := range checks {
		if err := check(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) checkFeatureVersion(ctx context.Context) error {
	version, err := p.findFeatureVersion(ctx)
	if err == nil && version < minFeatureVersion {
		return fmt.Errorf("the cluster has feature version %d, at which a member of release 0.3 could continue in the old prefix "+
			"(upgrade all members, run `tailrace settings --feature-version %d`, and wait until `tailrace status` shows no pending upgrade)", version, minFeatureVersion)
	}
	return err
}

// findFeatureVersion returns a lower bound of the cluster's feature version, which never decreases.
func (p *Plan) findFeatureVersion(ctx context.Context) (uint64, error) {
	if version := p.Source.Identity.InitialSettings.FeatureVersion; version >= minFeatureVersion {
		return version, nil
	}
	records, err := p.Source.ReadRecords(ctx)
	if err != nil {
		return 0, err
	}
	var version uint64
	for _, record := range records {
		if record.ClusterID == p.Source.Identity.ClusterID {
			version = max(version, uint64(record.Statistics["feature_version"]))
		}
	}
	if version >= minFeatureVersion {
		return version, nil
	}
	if newest, err := p.Source.Repository.FindNewestManifest(ctx); err != nil || version != 0 && newest.GetSize() > maxReplayedBytes {
		return version, err
	}
	replayed, err := p.Source.Open(ctx, p.config.WorkDirectory, replay.Point{})
	if replayed != nil {
		version = max(version, replayed.Settings().FeatureVersion)
		err = errors.Join(err, replayed.Close())
	}
	return version, err
}

// checkSourceWrites tests the create-only PUTs of the decision and of the seals.
func (p *Plan) checkSourceWrites(ctx context.Context) error {
	if err := testCreate(ctx, p.config.Source); err != nil {
		return fmt.Errorf("cannot write in %s: %w", p.config.Source.Location(), err)
	}
	status, err := p.Source.LogStore.ReadMirrorStatus(ctx)
	if err != nil {
		return err
	}
	for _, url := range status.ActiveURLs {
		// A log store that is merely unreachable fails over. One that refuses only this command does not.
		if err := p.callSourceLogStore(ctx, url, testCreate); errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, objectstore.ErrRejected) {
			return fmt.Errorf("cannot write the seal in log store %s: %w", url, err)
		}
	}
	return ctx.Err()
}

// testCreate accepts a full bucket, in which the move frees the reserve.
func testCreate(ctx context.Context, store objectstore.Store) error {
	key := objectstore.FormatSelfTestKey(rand.Text())
	err := retry.CreateBounded(ctx, store, key, []byte(key))
	if err == nil || errors.Is(err, objectstore.ErrExists) {
		_ = retry.DeleteBounded(ctx, store, key) // A leftover object is harmless.
	} else if !errors.Is(err, objectstore.ErrFull) {
		return err
	}
	return nil
}

func (p *Plan) callSourceLogStore(ctx context.Context, url string, call func(context.Context, objectstore.Store) error) error {
	ctx, cancel := context.WithTimeout(ctx, failedStoreTimeout)
	defer cancel()
	logStore, err := p.config.OpenSourceLog(ctx, url)
	if err != nil {
		return err
	}
	return call(ctx, logStore)
}

// checkStopReports refuses a source that a member has found contradicting itself, because the target would look whole.
func (p *Plan) checkStopReports(ctx context.Context) error {
	reports, err := audit.ReadStopReports(ctx, p.Source.Store, p.Source.Identity.ClusterID)
	if len(reports) > 0 {
		return fmt.Errorf("%w: %s: %s", errDamagedSource, reports[0].Key, reports[0].Describe())
	}
	return err
}

// checkEarlierLogStores precedes the copy, which would fail at an unreachable log store without naming the remedy.
func (p *Plan) checkEarlierLogStores(ctx context.Context) error {
	err := p.Source.CheckEarlierLogStores(ctx)
	if errors.Is(err, replay.ErrWindowUnreachable) {
		return fmt.Errorf("%w (repeat the command once they answer, or add --accept-gap to move without that part)", err)
	}
	return err
}

func (p *Plan) checkTarget(ctx context.Context) error {
	config := p.config
	err := p.checkVacancy(ctx)
	if err != nil {
		err = p.checkVacancy(ctx) // A concurrent command may have reserved the target between the reads.
	}
	if err == nil {
		err = cluster.CheckStore(ctx, config.Target, config.Durability, config.Logger)
	}
	if err == nil {
		err = cluster.CheckLogStores(ctx, config.Target, config.LogStores, config.Durability, config.Logger)
	}
	if err == nil {
		err = objectstore.CheckClock(config.Target)
	}
	return addLocation(config.Target, err)
}

// checkVacancy returns nil if the target and its log stores hold only what this move has written.
func (p *Plan) checkVacancy(ctx context.Context) error {
	target, clusterID := p.config.Target, p.Source.Identity.ClusterID
	_, moveID, err := cluster.FindMoveReservation(ctx, target, clusterID, p.config.Source.Location().String())
	if err != nil {
		return err
	}
	if _, err := p.loadLayout(ctx); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	return cluster.CheckMoveLogStores(ctx, target, p.config.LogStores, clusterID, moveID)
}

func (p *Plan) listNewPrefixes() []objectstore.Backend {
	return slices.Concat([]objectstore.Backend{p.config.Target}, p.config.LogStores)
}

// checkNewPrefixesAreOutside refuses a target or a log store that a deletion of the old prefixes would include.
func (p *Plan) checkNewPrefixesAreOutside(ctx context.Context) error {
	for _, store := range p.listNewPrefixes() {
		if err := cluster.CheckOutsideCluster(ctx, store, p.Source.Identity.ClusterID); err != nil {
			return err
		}
		// A failed log store may have no marker, and the credentials for store may not reach its parents.
		if err := cluster.RunWithProbe(ctx, store, func(probe cluster.Probe) error { return p.checkProbeIsOutside(ctx, store.Location(), probe) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) checkProbeIsOutside(ctx context.Context, location objectstore.Location, probe cluster.Probe) error {
	if isWithin, err := probe.IsWithin(ctx, p.config.Source); err != nil {
		return addLocation(p.config.Source, err)
	} else if isWithin {
		return cluster.NewInsideError(location, p.config.Source.Location().String())
	}
	for _, url := range p.listRecentLogURLs() {
		var isWithin bool
		if err := p.callSourceLogStore(ctx, url, func(ctx context.Context, logStore objectstore.Store) (err error) {
			isWithin, err = probe.IsWithin(ctx, logStore)
			return err
		}); err != nil {
			isWithin = cluster.IsURLWithin(removeScheme(location.String()), removeScheme(url)) // Only the names can decide.
		}
		if isWithin {
			return cluster.NewInsideError(location, url)
		}
	}
	return ctx.Err()
}

// listRecentLogURLs returns the log stores that the source uses, or will once they work.
func (p *Plan) listRecentLogURLs() []string {
	urls := slices.Concat(p.Source.Identity.Log.ListURLs(), p.Source.LogStore.GetMirrorStatus().ActiveURLs)
	slices.Sort(urls)
	return slices.Compact(urls)
}

func removeScheme(url string) string {
	_, path, _ := strings.Cut(url, "://")
	return path
}
