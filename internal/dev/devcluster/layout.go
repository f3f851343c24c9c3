package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/command"
)

// The location and the credentials of a local cluster.
const (
	Bucket   = "tailrace"
	Prefix   = "dev"
	StoreURL = "s3://" + Bucket + "/" + Prefix
	// AccessKey and SecretKey are the credentials of local stores. Members use
	// their names as access keys, so that outages can single them out.
	AccessKey = "tailrace"
	SecretKey = "development"

	zoneCount = 3
)

// LogBuckets are directory buckets in the first two zones, for a separate log.
var LogBuckets = []string{"log-a--local-az1--x-s3", "log-b--local-az2--x-s3"}

// FormatLogStoreURL returns the URL of the local cluster's prefix in a bucket of LogBuckets.
func FormatLogStoreURL(bucket string) string { return "s3://" + bucket + "/" + Prefix }

// Layout names the members of a local cluster and their files.
type Layout struct {
	Executable    string
	Directory     string
	StoreEndpoint string
	// StoreURL, unless empty, replaces the constant StoreURL.
	StoreURL string
}

// FormatMemberName returns the name of member index, from 0.
func FormatMemberName(index int) string { return fmt.Sprintf("member-%d", index) }

// FormatZone returns the zone of member index.
func FormatZone(index int) string { return fmt.Sprintf("zone-%c", 'a'+index%zoneCount) }

// GetDataDirectory returns the data directory of the named process.
func (l Layout) GetDataDirectory(name string) string { return filepath.Join(l.Directory, name) }

// GetLogPath returns the log file of the named process.
func (l Layout) GetLogPath(name string) string {
	return filepath.Join(l.Directory, "logs", name+".log")
}

// NewMemberSpec returns the `tailrace serve` process of member index.
func (l Layout) NewMemberSpec(index int, clientAddress string, extraFlags []string) ProcessSpec {
	name := FormatMemberName(index)
	return ProcessSpec{
		Name:       name,
		Executable: l.Executable,
		Arguments: slices.Concat([]string{"serve"}, ListStoreFlags(cmp.Or(l.StoreURL, StoreURL), l.StoreEndpoint), []string{
			"--data-dir", l.GetDataDirectory(name), "--name", name, "--zone", FormatZone(index), "--listen-client-urls", "http://" + clientAddress,
		}, extraFlags),
		Environment: listEndpointVariables(l.StoreEndpoint),
		AccessKey:   name,
		LogPath:     l.GetLogPath(name),
		ReadyURL:    "http://" + clientAddress + "/readyz",
	}
}

// InitializeStore is `tailrace init` for the store at endpoint. The log goes to logBuckets, if there are any.
func InitializeStore(ctx context.Context, endpoint, storeURL string, segmentSize uint64, settings command.Settings, logBuckets ...string) error {
	store, err := OpenStore(ctx, endpoint, storeURL, AccessKey)
	if err != nil {
		return err
	}
	identity, err := cluster.NewIdentity(segmentSize)
	if err != nil {
		return err
	}
	identity.InitialSettings = cmp.Or(settings, identity.InitialSettings)
	if err := cluster.CheckVacant(ctx, store); err != nil {
		return err
	}
	logStores := make([]objectstore.Backend, len(logBuckets))
	for index, bucket := range logBuckets {
		if logStores[index], err = OpenStore(ctx, endpoint, FormatLogStoreURL(bucket), AccessKey); err != nil {
			return err
		}
		_ = logStores[index].CreateBucket(ctx) // It may exist. Otherwise the next request fails.
	}
	if identity.Log, err = cluster.CreateLogLayout(ctx, store, logStores, identity.ClusterID); err != nil {
		return err
	}
	return cluster.Initialize(ctx, store, identity)
}
