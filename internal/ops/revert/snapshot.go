package revert

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// snapshot is a file with the selected keys at one revision, in order. A prefix may be larger than the memory.
type snapshot struct {
	path     string
	revision int64
}

// takeSnapshot reads point from the members if they still hold it, and otherwise from the bucket.
func (o *Options) takeSnapshot(ctx context.Context, path string, point replay.Point) (snapshot, error) {
	logger := o.Source.Store.Logger
	if point.Revision == 0 {
		if revision, err := o.findRevision(ctx, point); err == nil {
			point = replay.Point{Revision: revision}
		} else {
			logger.Info("replaying the bucket's log, because no member tells the revision of that time", "reason", err)
		}
	}
	if point.Revision != 0 {
		switch err := writeSnapshot(path, func(write func(*mvccpb.KeyValue) error) error { return o.scanMembers(ctx, point.Revision, write) }); {
		case err == nil:
			return snapshot{path, point.Revision}, nil
		case !errors.Is(err, rpctypes.ErrCompacted):
			return snapshot{}, fmt.Errorf("read %v: %w", point, err)
		}
		logger.Info("replaying the bucket's log, because the revision is compacted", "revision", point.Revision)
	}
	replayed, err := o.Source.Open(ctx, o.Directory, point)
	if replayed == nil {
		return snapshot{}, err
	}
	if err == nil {
		err = writeSnapshot(path, func(write func(*mvccpb.KeyValue) error) error { return o.scanState(ctx, replayed, write) })
	}
	taken := snapshot{path, replayed.Revision()}
	return taken, errors.Join(err, replayed.Close())
}

// findRevision returns the revision that was current at point.Time.
func (o *Options) findRevision(ctx context.Context, point replay.Point) (revision int64, err error) {
	// Successive calls reach different members, and one that has just started remembers little.
	for range o.Client.Endpoints() {
		var response *adminpb.OriginsResponse
		response, err = adminpb.NewHistoryClient(o.Client.ActiveConnection()).ListOrigins(ctx, &adminpb.OriginsRequest{AfterDate: point.Time.UnixMilli(), Limit: 1})
		if err == nil && len(response.Entries) > 0 {
			next := response.Entries[0]
			return next.BaseRevision, o.Source.CheckDate(ctx, point.Time, next.Position, next.Date)
		} else if err == nil {
			return response.Revision, o.Source.CheckDateAfterLog(ctx, point.Time.UnixMilli())
		}
	}
	return 0, err
}

func (o *Options) scanMembers(ctx context.Context, revision int64, visit func(*mvccpb.KeyValue) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &pb.RangeRequest{Key: o.Keys.Key, RangeEnd: o.Keys.End, Revision: revision}
	stream, err := pb.NewKVClient(o.Client.ActiveConnection()).RangeStream(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	for err == nil {
		var response *pb.RangeStreamResponse
		if response, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		}
		for _, keyValue := range response.GetRangeResponse().GetKvs() {
			err = cmp.Or(err, visit(keyValue))
		}
	}
	return rpctypes.Error(err)
}

func (o *Options) scanState(ctx context.Context, replayed *replay.State, visit func(*mvccpb.KeyValue) error) error {
	view, err := replayed.Store().NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	scanErr := view.Scan(mvcc.Query{Key: o.Keys.Key, End: o.Keys.End}, func(keyValue *mvccpb.KeyValue) bool {
		err = cmp.Or(ctx.Err(), visit(keyValue))
		return err == nil
	})
	return cmp.Or(err, scanErr)
}

func writeSnapshot(path string, scan func(write func(*mvccpb.KeyValue) error) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	err = scan(func(keyValue *mvccpb.KeyValue) error {
		_, err := protodelim.MarshalTo(writer, keyValue)
		return err
	})
	return cmp.Or(err, writer.Flush(), file.Close())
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
