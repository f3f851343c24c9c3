package logstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

func newSeal(move cluster.Move, position uint64) logformat.Seal {
	return logformat.Seal{ClusterID: move.ClusterID, Position: position, MoveID: move.ID, TargetURL: move.TargetURL}
}

// IsSealOf reports whether the object is a seal that move has written.
func (o Object) IsSealOf(move cluster.Move) bool {
	sealed, isSeal := errors.AsType[*logformat.SealedError](o.Cause)
	return isSeal && sealed.Seal == newSeal(move, sealed.Seal.Position)
}

// CreateSeal claims position with a seal of move, and returns the object that then occupies it. It is of KindVacant only if the bucket is full.
// For an occupant of maxBytes or more, which is no seal, it returns the zero value.
func (s *Store) CreateSeal(ctx context.Context, move cluster.Move, position uint64, maxBytes int) (Object, error) {
	body := logformat.EncodeSeal(newSeal(move, position))
	switch isCreated, err := s.getGuardedBucket(s.bucket.Timeout).CreateUnlessFull(ctx, logformat.FormatKey(position), body); {
	case errors.Is(err, objectstore.ErrFull): // A store may check its quota before the condition.
	case err != nil:
		return Object{}, err
	case isCreated:
		return s.classifyObject(ctx, position, body, nil)
	}
	prefix, err := s.ReadPrefix(ctx, position, maxBytes)
	if err == nil && len(prefix) == maxBytes {
		return Object{}, nil
	}
	if object, err := s.classifyObject(ctx, position, prefix, err); object.Kind != KindUndecodable {
		return object, err
	}
	return s.ReadEntry(ctx, position)
}

// CreateEmptyEntry returns nil once position is occupied, or objectstore.ErrFull. The log must be committed
// through committedPosition, which is at most logformat.ClaimWindow below position.
func (s *Store) CreateEmptyEntry(ctx context.Context, position, committedPosition uint64) error {
	if err := objectstore.CheckClock(s.bucket.Clock); err != nil {
		return err
	}
	entry := logformat.Entry{Position: position, Timestamp: s.bucket.Clock.EstimateTime().UnixMilli(), Predecessor: logformat.Predecessor{Position: committedPosition}}
	_, err := s.getGuardedBucket(s.bucket.Timeout).CreateUnlessFull(ctx, logformat.FormatKey(position), logformat.EncodeEntry(entry, s.clusterID))
	return err
}

// FindSeal returns the position of the lowest seal of move, or 0. While a lower position is vacant, that may yet take a seal too.
func (s *Store) FindSeal(ctx context.Context, move cluster.Move) (uint64, error) {
	var lastObjects []ObjectInfo
	if err := s.ScanPositions(ctx, move.MinSealPosition, MaxPosition, func(object ObjectInfo) bool {
		lastObjects = append(lastObjects[max(len(lastObjects)+1-logformat.ClaimWindow, 0):], object)
		return true
	}); err != nil {
		return 0, err
	}
	sealSize := int64(len(logformat.EncodeSeal(newSeal(move, 0))))
	for _, listed := range lastObjects {
		if listed.Size != sealSize {
			continue
		}
		if object, err := s.ReadEntry(ctx, listed.Position); err != nil {
			return 0, err
		} else if !object.IsSealOf(move) {
			continue
		}
		// A late PUT can leave a seal at a position that was truncated.
		if isRetired, err := s.IsRetired(ctx, listed.Position); err != nil || !isRetired {
			return listed.Position, err
		}
	}
	return 0, nil
}

// CreateCopy stores body, the decided object of position in the source of a move, in this log, which is the move's target.
func (s *Store) CreateCopy(ctx context.Context, position uint64, body []byte) error {
	key := logformat.FormatKey(position)
	if isCreated, err := s.bucket.CreateIfVacant(ctx, key, body); err != nil || isCreated {
		return err
	}
	stored, err := s.bucket.ReadObject(ctx, key)
	if err == nil && !bytes.Equal(stored, body) {
		return fmt.Errorf("%s of the target differs from that of the source: %w", key, objectstore.ErrExists)
	}
	return err
}
