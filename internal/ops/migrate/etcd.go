package migrate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/ops/etcdsnapshot"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// comparisonPageBytes is the approximate size of one Range response from etcd.
const comparisonPageBytes = 4 << 20

// ErrSourceChanged reports writes that the source accepted after its snapshot.
var ErrSourceChanged = errors.New("the source accepted writes that the copy would lose (stop its clients, or pass --ignore-later-writes)")

var errAuthDiffers = errors.New("its users or roles differ from those of its snapshot")

// Etcd is a running cluster with etcd's API.
type Etcd struct {
	Client *clientv3.Client
	Logger *slog.Logger
	// Endpoints, if set, has those of all members, of which Client may use only some.
	Endpoints []string
}

// SaveSnapshot downloads a snapshot. Unlike the other calls of etcd's API, it
// yields the password hashes, and the leases and keys of one instant.
func (e Etcd) SaveSnapshot(ctx context.Context, path string) error {
	member, err := e.dialCurrentMember(ctx, withoutLeases)
	if err != nil {
		return err
	}
	defer member.Close()
	stream, err := pb.NewMaintenanceClient(member.conn).Snapshot(ctx, &pb.SnapshotRequest{})
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	var download *progress
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return file.Close()
		} else if err != nil {
			return fmt.Errorf("download a snapshot, which needs the root role: %w", err)
		}
		if download == nil {
			download = newProgress(e.Logger, "downloading a snapshot", "bytes", int64(response.RemainingBytes)+int64(len(response.Blob)))
		}
		download.addCount(len(response.Blob))
		if _, err := file.Write(response.Blob); err != nil {
			return err
		}
	}
}

// CheckRevision returns ErrSourceChanged unless revision is etcd's current one.
func (e Etcd) CheckRevision(ctx context.Context, revision int64) error {
	currentRevision, err := e.readRevision(ctx)
	if err == nil && currentRevision != revision {
		return fmt.Errorf("%w: it is at revision %d, its snapshot at %d", ErrSourceChanged, currentRevision, revision)
	}
	return err
}

// CheckUnchanged is CheckRevision for the leases too, and for the users and roles unless copied.Auth is nil.
// Their changes create no revision.
func (e Etcd) CheckUnchanged(ctx context.Context, copied state.Summary) error {
	member, err := e.dialCurrentMember(ctx, withLeases)
	if err != nil {
		return err
	}
	defer member.Close()
	isMissing := func(lease clientv3.LeaseStatus) bool { return copied.LeaseTTLs[int64(lease.ID)] == 0 }
	if len(member.leases) != len(copied.LeaseTTLs) || slices.ContainsFunc(member.leases, isMissing) {
		return fmt.Errorf("%w: a lease was granted or has ended (it has %d, its snapshot %d)", ErrSourceChanged, len(member.leases), len(copied.LeaseTTLs))
	}
	if copied.Auth != nil {
		if status, err := member.readAuthStatus(ctx); err != nil {
			return err
		} else if status.isContradicting(copied.Auth) {
			return fmt.Errorf("%w: %w", ErrSourceChanged, errAuthDiffers)
		}
	}
	return e.CheckRevision(ctx, copied.Revision)
}

// CheckUnreportedAuth fails if the users or roles of an etcd without the AuthStatus call,
// which CheckUnchanged cannot compare, differ from copied. That check downloads a snapshot to directory.
func (e Etcd) CheckUnreportedAuth(ctx context.Context, copied *auth.State, directory string) error {
	member, err := e.dialCurrentMember(ctx, withoutLeases)
	if err != nil {
		return err
	}
	defer member.Close()
	if status, err := member.readAuthStatus(ctx); err != nil || status.hasRevision || status.isEmpty {
		return err
	}
	path := filepath.Join(directory, "etcd-auth.db")
	defer os.Remove(path)
	if err := e.SaveSnapshot(ctx, path); err != nil {
		return err
	}
	current, err := etcdsnapshot.ReadAuth(path)
	if err == nil && (current.IsEnabled() != copied.IsEnabled() || current.Revision() != copied.Revision()) {
		return errAuthDiffers
	}
	return err
}

// CompareKeys compares loaded with what etcd's API returns at revision. The
// check is thus independent of how the snapshot was parsed.
func (e Etcd) CompareKeys(ctx context.Context, loaded state.Contents, revision int64) error {
	return e.compareKeys(ctx, loaded, revision, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) })
}

func (e Etcd) compareKeys(ctx context.Context, loaded state.Contents, revision int64, isEqual func(loaded, fromEtcd *mvccpb.KeyValue) bool) error {
	var page []*mvccpb.KeyValue
	start, pageBytes := "\x00", 0
	// Each request is bounded by a key and not by a limit, because etcd counts the whole range.
	comparePage := func(end string) error {
		response, err := e.Client.Get(ctx, start, clientv3.WithRange(end), clientv3.WithRev(revision), clientv3.WithLimit(int64(len(page)+1)))
		if err != nil {
			return fmt.Errorf("read etcd's keys at revision %d: %w", revision, err)
		}
		if len(response.Kvs) != len(page) {
			return fmt.Errorf("%w: it has %d keys from %q to %q, etcd has %d", errMismatch, len(page), start, end, response.Count)
		}
		for index, expected := range response.Kvs {
			if !isEqual(page[index], expected) {
				return fmt.Errorf("%w: at etcd's key %q", errMismatch, expected.Key)
			}
		}
		page, start, pageBytes = page[:0], end, 0
		return nil
	}
	if err := trackProgress(ctx, loaded, e.Logger, "comparing keys with etcd").ScanKeys(func(keyValue *mvccpb.KeyValue) error {
		page = append(page, proto.CloneOf(keyValue))
		if pageBytes += proto.Size(keyValue); pageBytes < comparisonPageBytes {
			return nil
		}
		return comparePage(string(keyValue.Key) + "\x00")
	}); err != nil {
		return err
	}
	return comparePage("\x00")
}
