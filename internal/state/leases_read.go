package state

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// The memory that a response takes for each lease, and for each attached key beyond its bytes.
const (
	listedLeaseBytes = 72
	listedKeyBytes   = 32
)

// LeaseTimeToLive describes a lease. TTL is -1 if it is missing, and otherwise the granted
// TTL: only the member's timers know the remaining time. maxBytes is as in Range.
func (m *Machine) LeaseTimeToLive(ctx context.Context, identity auth.Identity, request *pb.LeaseTimeToLiveRequest, maxBytes int64) (*pb.LeaseTimeToLiveResponse, error) {
	pacer := m.newPacer(ctx)
	defer pacer.releaseSlot()
	view, err := m.openView(func(permissions *auth.State, reader mvcc.Reader) error {
		if !request.Keys {
			return permissions.CheckUser(identity)
		}
		return authorizeAttachedKeys(permissions, identity, pacer.wrapReader(reader), getAttachmentRange(request.ID), permissions.CheckRead)
	})
	if err != nil {
		return nil, err
	}
	defer view.Close()
	response := &pb.LeaseTimeToLiveResponse{Header: &pb.ResponseHeader{Revision: view.Stats().Revision}, ID: request.ID, TTL: -1}
	var lease Lease
	found, err := readRecord(view, formatLeaseKey(prefixLease, request.ID, nil), lease.decode)
	if err != nil || !found {
		return response, err
	}
	response.TTL, response.GrantedTTL = lease.TTL, lease.TTL
	if !request.Keys {
		return response, nil
	}
	var byteCount int64
	return response, scanAttachedKeys(pacer.wrapReader(view), getAttachmentRange(request.ID), func(key []byte) error {
		if byteCount += int64(len(key)) + listedKeyBytes; maxBytes != 0 && byteCount > maxBytes {
			return ErrResponseTooLarge
		}
		response.Keys = append(response.Keys, slices.Clone(key))
		return nil
	})
}

// LeaseLeases lists all leases. maxBytes is as in Range.
func (m *Machine) LeaseLeases(ctx context.Context, identity auth.Identity, maxBytes int64) (*pb.LeaseLeasesResponse, error) {
	expectedCount := m.LeaseCount()
	if maxBytes != 0 && expectedCount*listedLeaseBytes > maxBytes {
		return nil, ErrResponseTooLarge
	}
	pacer := m.newPacer(ctx)
	defer pacer.releaseSlot()
	view, err := m.openView(func(permissions *auth.State, reader mvcc.Reader) error {
		return authorizeAttachedKeys(permissions, identity, pacer.wrapReader(reader), allAttachments, permissions.CheckRead)
	})
	if err != nil {
		return nil, err
	}
	defer view.Close()
	response := &pb.LeaseLeasesResponse{Header: &pb.ResponseHeader{Revision: view.Stats().Revision}, Leases: make([]*pb.LeaseStatus, 0, expectedCount)}
	return response, scanLeases(pacer.wrapReader(view), func(lease Lease) { response.Leases = append(response.Leases, &pb.LeaseStatus{ID: lease.ID}) })
}

// ScanLeases is a long read of one revision. It checks no permission. It visits the leases from firstID on, in unsigned
// order, each with up to keyLimit of its keys, until visit returns false.
func (m *Machine) ScanLeases(ctx context.Context, firstID int64, keyLimit int, visit func(lease Lease, keys [][]byte) bool) error {
	view, err := m.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	pacer := m.newPacer(ctx)
	defer pacer.releaseSlot()
	reader := pacer.wrapReader(view)
	err = scanRecords(reader, formatLeaseKey(prefixLease, firstID, nil), []byte{prefixLease + 1}, func(record, value []byte) error {
		lease := Lease{ID: int64(binary.BigEndian.Uint64(record[1:]))}
		if err := decodeRecord(record, value, lease.decode); err != nil || !pacer.advance(seekCost) {
			return cmp.Or(err, pacer.err)
		}
		var keys [][]byte
		if err := scanAttachedKeys(reader, getAttachmentRange(lease.ID), func(key []byte) error {
			if keys = append(keys, slices.Clone(key)); len(keys) == keyLimit {
				return errScanEnded
			}
			return nil
		}); err != nil && !errors.Is(err, errScanEnded) {
			return err
		}
		if !visit(lease, keys) {
			return errScanEnded
		}
		return nil
	})
	if errors.Is(err, errScanEnded) {
		return nil
	}
	return err
}
