package revert

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

// snapshot is a file with the selected keys at one revision, in order. A prefix may be larger than the memory.
type snapshot struct {
	path     string
	revision int64
}

// snapshotSet holds the snapshots of one plan.
type snapshotSet struct {
	options    *Options
	byRevision map[int64]snapshot
}

// takeSnapshot reads point from the members if they still hold it, and otherwise replays. A replay also takes baseRevision, unless that is 0.
func (s snapshotSet) takeSnapshot(ctx context.Context, point replay.Point, baseRevision int64) (snapshot, error) {
	o := s.options
	if point.Revision == 0 {
		if revision, err := o.findRevision(ctx, point.Time); err == nil {
			point = replay.Point{Revision: revision}
		} else {
			slog.Info("replaying the bucket's log, because no member tells the revision of that time", "reason", status.Convert(err).Message())
		}
	}
	if taken, exists := s.byRevision[point.Revision]; exists {
		return taken, nil
	}
	query := replay.KeyQuery{Keys: o.Keys, Point: point, BaseRevision: baseRevision}
	if point.Revision != 0 {
		taken, err := s.writeSnapshots(ctx, query, o.scanMembers)
		if err == nil {
			return taken, nil
		} else if !errors.Is(err, rpctypes.ErrCompacted) {
			return snapshot{}, fmt.Errorf("read %v: %w", point, err)
		}
		slog.Info("replaying the bucket's log, because the revision is compacted", "revision", point.Revision)
	}
	return s.writeSnapshots(ctx, query, o.scanReplay)
}

// findRevision returns the revision that was current at instant.
func (o *Options) findRevision(ctx context.Context, instant time.Time) (_ int64, err error) {
	// Successive calls reach different members, and one that has just started remembers little.
	for range o.Client.Endpoints() {
		var response *adminpb.RevisionResponse
		if response, err = adminpb.NewOperatorClient(o.Client.ActiveConnection()).FindRevision(ctx, &adminpb.RevisionRequest{Date: instant.UnixMilli()}); err == nil {
			return response.Revision, nil
		}
	}
	return 0, err
}

// scanMembers ignores query.BaseRevision.
func (o *Options) scanMembers(ctx context.Context, query replay.KeyQuery) error {
	request := &pb.RangeRequest{Key: query.Keys.Key, RangeEnd: query.Keys.End, Revision: query.Point.Revision}
	if err := query.Visit(request.Revision, nil); err != nil {
		return err
	}
	return rpctypes.Error(adminpb.ReceiveStream(ctx, pb.NewKVClient(o.Client.ActiveConnection()).RangeStream, request, func(response *pb.RangeStreamResponse) error {
		return visitKeys(query, request.Revision, response.GetRangeResponse().GetKvs())
	}))
}

func (o *Options) scanReplay(ctx context.Context, query replay.KeyQuery) error {
	if o.Source != nil {
		return o.Source.ScanKeys(ctx, o.Directory, query)
	}
	request := &adminpb.ReplayRequest{
		Key: query.Keys.Key, RangeEnd: query.Keys.End, Revision: query.Point.Revision, Date: adminpb.ConvertToDate(query.Point.Time), BaseRevision: query.BaseRevision,
	}
	var revision int64
	err := adminpb.ReceiveStream(ctx, adminpb.NewOperatorClient(o.Client.ActiveConnection()).ReplayKeys, request, func(response *adminpb.ReplayResponse) error {
		if response.Notice.Log(); response.Revision != 0 && response.Revision != revision {
			revision = response.Revision
			if err := query.Visit(revision, nil); err != nil {
				return err
			}
		}
		return visitKeys(query, revision, response.Kvs)
	})
	if err != nil {
		return fmt.Errorf("replay %v on a member: %w", query.Point, err)
	}
	return nil
}

func visitKeys(query replay.KeyQuery, revision int64, keyValues []*mvccpb.KeyValue) error {
	for _, keyValue := range keyValues {
		if err := query.Visit(revision, keyValue); err != nil {
			return err
		}
	}
	return nil
}

// writeSnapshots adds each state that scan visits, and returns the first.
func (s snapshotSet) writeSnapshots(ctx context.Context, query replay.KeyQuery, scan func(context.Context, replay.KeyQuery) error) (snapshot, error) {
	var written []snapshot
	var file *os.File
	writer := bufio.NewWriter(nil)
	finishFile := func() error {
		if file == nil {
			return nil
		}
		return cmp.Or(writer.Flush(), file.Close())
	}
	query.Visit = func(revision int64, keyValue *mvccpb.KeyValue) (err error) {
		if keyValue != nil {
			_, err = protodelim.MarshalTo(writer, keyValue)
			return err
		}
		if err := finishFile(); err != nil {
			return err
		}
		if file, err = os.CreateTemp(s.options.Directory, "keys-"); err == nil {
			writer.Reset(file)
			written = append(written, snapshot{file.Name(), revision})
		}
		return err
	}
	if err := cmp.Or(scan(ctx, query), finishFile()); err != nil {
		return snapshot{}, err
	} else if len(written) == 0 {
		return snapshot{}, fmt.Errorf("the replay of %v has returned no state", query.Point)
	}
	for _, taken := range written {
		s.byRevision[taken.revision] = taken
	}
	return written[0], nil
}

// snapshotReader iterates over a snapshot.
type snapshotReader struct {
	file   *os.File
	reader *bufio.Reader
	// current is nil at the end, and after an error.
	current *mvccpb.KeyValue
	err     error
}

// open returns a reader at the first key. The caller closes its file.
func (s snapshot) open() (*snapshotReader, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	r := &snapshotReader{file: file, reader: bufio.NewReader(file)}
	r.take()
	return r, nil
}

// takeKey advances only if the current key is key, and otherwise returns nil.
func (r *snapshotReader) takeKey(key []byte) *mvccpb.KeyValue {
	if !bytes.Equal(r.current.GetKey(), key) {
		return nil
	}
	return r.take()
}

// take returns the current key and advances.
func (r *snapshotReader) take() *mvccpb.KeyValue {
	taken := r.current
	r.current = new(mvccpb.KeyValue)
	if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(r.reader, r.current); errors.Is(err, io.EOF) {
		r.current = nil
	} else if err != nil {
		r.current, r.err = nil, err
	}
	return taken
}
