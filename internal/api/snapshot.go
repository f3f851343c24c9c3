package api

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/gateway"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/backup"
)

// maxSnapshotBlobBytes is below the 4 MiB that gRPC clients accept by default.
const maxSnapshotBlobBytes = 256 << 10

// snapshotLeaseBytes is the memory of one lease in the summary of a backup, decoded and encoded.
const snapshotLeaseBytes = 96

// runSnapshotRead also reserves memory for the leases, which a backup lists at once.
func (s *Server) runSnapshotRead(ctx context.Context, read func() error) error {
	leaseBytes := min(s.state.LeaseCount()*snapshotLeaseBytes, budget.GetClient(ctx).Responses.GetCapacity()/2)
	return runChunkedRead(ctx, chunkBytes+leaseBytes, read)
}

// Snapshot streams a backup that includes every write acknowledged before the
// call. Its size is unknown in advance, so RemainingBytes stays 0.
func (s *maintenanceService) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	identity, err := s.authorizeAfterBarrier(stream.Context(), (*auth.State).CheckAdmin)
	if err == nil {
		err = s.waitForWholeState(stream.Context())
	}
	if err != nil {
		return err
	}
	return s.runSnapshotRead(stream.Context(), func() error { return s.sendSnapshot(identity, stream) })
}

func (s *maintenanceService) sendSnapshot(identity auth.Identity, stream pb.Maintenance_SnapshotServer) error {
	contents, err := s.state.ExportPaced(s.withScanTurns(stream.Context()), identity)
	if err != nil {
		return err
	}
	defer contents.Close()
	checkAccess := func() error { return s.state.Auth().CheckAdmin(identity) }
	return backup.Write(contents.WrapOutput(snapshotWriter{stream, s.newHeader(contents.GetSummary().Revision), checkAccess}), contents)
}

type snapshotWriter struct {
	stream pb.Maintenance_SnapshotServer
	header *pb.ResponseHeader
	// checkAccess runs before each message, so that a revocation ends the stream.
	checkAccess func() error
}

func (w snapshotWriter) Write(data []byte) (int, error) {
	for blob := range slices.Chunk(data, maxSnapshotBlobBytes) {
		if err := w.checkAccess(); err != nil {
			return 0, err
		}
		if err := w.stream.Send(&pb.SnapshotResponse{Header: w.header, Blob: blob, Version: gateway.EtcdClusterVersion}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
