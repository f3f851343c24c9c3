package state

import (
	"cmp"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// Seed is the point from which a cluster with given Contents starts.
type Seed struct {
	Position uint64
	LogTime  int64
	// Revision is above that of the contents, unless an EventImporter continues from it. Older revisions count as compacted.
	Revision int64
	// CheckpointID is the checkpoint that will hold the state.
	CheckpointID uint64
}

// Create writes a state with contents to the vacant options.Directory. The
// state has no settings record, so options.InitialSettings apply to it. Contents of
// an older feature version pass the same migrations as in a raise.
func Create(options Options, seed Seed, contents Contents) error {
	if err := options.validate(); err != nil {
		return err
	}
	summary := contents.GetSummary().Migrate(&options.InitialSettings)
	return mvcc.Load(options.toStoreOptions(), seed.Revision, func(loader *mvcc.Loader) error {
		if seed.Revision == summary.Revision {
			loader.AcceptKeysAtRevision() // EventImporter.HideSeedRevision follows.
		}
		start := progress{
			clusterID: options.ClusterID, hash: options.ClusterID, position: seed.Position, logTime: seed.LogTime,
			leaseCount: int64(len(summary.LeaseTTLs)),
		}
		if err := loadRequests(loader, summary, newRules(&options.InitialSettings), &start); err != nil {
			return err
		}
		if err := contents.ScanRequestIDs(func(id, record []byte) error {
			start.requestIDCount++
			key := append([]byte{prefixRequestID}, id...)
			return cmp.Or(decodeRecord(key, record, new(requestRecord).decode), loader.SetMetadata(key, record))
		}); err != nil {
			return err
		}
		if err := loadLeases(loader, summary.LeaseTTLs, newRules(&options.InitialSettings), start); err != nil {
			return err
		}
		if err := contents.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
			// As in etcd, a key whose lease is missing stays, attached to nothing.
			if _, hasLease := summary.LeaseTTLs[keyValue.Lease]; hasLease {
				return cmp.Or(loader.AddKey(keyValue), loader.SetMetadata(formatLeaseKey(prefixAttachment, keyValue.Lease, keyValue.Key), nil))
			}
			return loader.AddKey(keyValue)
		}); err != nil {
			return err
		}
		// With StartedAt 0, the first write makes a second, independent checkpoint due.
		checkpoints := catalog.Catalog{LastID: seed.CheckpointID, Verified: []catalog.Checkpoint{{
			ID: seed.CheckpointID, Lineage: seed.CheckpointID, Position: start.position, Hash: start.hash, IsPublished: true,
		}}}
		return cmp.Or(
			loadRecord(loader, []byte{prefixAuth}, summary.Auth.RenewTokenKey().Encode),
			loadRecord(loader, []byte{prefixCatalog}, func(w *codec.Writer) { w.WriteBytes(checkpoints.Encode()) }),
			loadRecord(loader, []byte{prefixProgress}, start.encodeProgress))
	})
}

// loadLeases gives each lease its full TTL, as etcd does after a restart.
func loadLeases(loader metadataLoader, ttls map[int64]int64, rules rules, start progress) error {
	if len(ttls) > 0 && rules.datesLeasesByEntry {
		if err := loadRecord(loader, activationKey, new(LeaseActivation{IsPending: true}).encode); err != nil {
			return err
		}
	}
	for id, ttl := range ttls {
		if id == 0 || ttl <= 0 {
			return fmt.Errorf("lease has ID %x and TTL %d, expected a non-zero ID and a positive TTL", id, ttl)
		}
		lease := Lease{TTL: ttl, RenewedPosition: start.position, RenewedDate: selectStoredDate(rules, start.logTime), ClockStart: ClockNotStarted}
		if err := loadRecord(loader, formatLeaseKey(prefixLease, id, nil), lease.encode); err != nil {
			return err
		}
	}
	return nil
}

type metadataLoader interface {
	SetMetadata(key, value []byte) error
}

func loadRecord(loader metadataLoader, key []byte, encode func(*codec.Writer)) error {
	var w codec.Writer
	encode(&w)
	return loader.SetMetadata(key, w)
}
