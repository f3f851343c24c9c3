package logstore

import (
	"context"
	"errors"
	"hash/crc32"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// MaxDecodeFailures responses must fail to decode before an object counts as damaged. One may be damaged only in transit.
const MaxDecodeFailures = 3

// Kind classifies what the store holds at a position.
type Kind int

// The zero Kind accompanies an error.
const (
	// KindVacant is a 404.
	KindVacant Kind = iota + 1
	// KindTombstone is an empty object, which a collector writes in a retired segment.
	KindTombstone
	// KindUndecodable is a damaged object, or one of an unknown format (logformat.ErrUnknownFormat).
	KindUndecodable
	// KindStray is an entry of another cluster, in a prefix that was this cluster's after the read. It counts as an empty entry.
	KindStray
	// KindEntry is an intact entry of this cluster.
	KindEntry
	// KindSeal is an intact seal of this cluster. Its Cause is a *logformat.SealedError.
	KindSeal
)

// Object is the content of one position.
type Object struct {
	Kind Kind
	Body []byte
	// Entry is set if IsDecoded. Its payloads alias Body.
	Entry logformat.Entry
	// Cause says why there is no Entry: objectstore.ErrNotFound, or the decoder's error.
	Cause error
}

// IsDecoded reports whether a member can apply the object.
func (o Object) IsDecoded() bool { return o.Kind == KindEntry || o.Kind == KindStray }

// ReadEntry reads and classifies the object at position. It fails with retry.ErrUnreadable,
// which is evidence of neither damage nor absence, or with the error of CheckIdentity.
func (s *Store) ReadEntry(ctx context.Context, position uint64) (Object, error) {
	bucket := s.bucket
	bucket.ExtendsTimeout = true
	for attemptCount := 1; ; attemptCount++ {
		body, err := bucket.ReadObject(ctx, logformat.FormatKey(position))
		object, err := s.classifyObject(ctx, position, body, err)
		if object.Kind != KindUndecodable || attemptCount == MaxDecodeFailures {
			return object, err
		}
	}
}

// classifyObject interprets body and readErr, the response to a GET of position.
func (s *Store) classifyObject(ctx context.Context, position uint64, body []byte, readErr error) (Object, error) {
	if errors.Is(readErr, objectstore.ErrNotFound) {
		return Object{Kind: KindVacant, Cause: readErr}, nil
	} else if readErr != nil {
		return Object{}, readErr
	}
	object := Object{Kind: KindEntry, Body: body}
	switch object.Entry, object.Cause = logformat.DecodeEntry(body, s.clusterID, position); {
	case len(body) == 0:
		object.Kind = KindTombstone
	case object.Cause != nil:
		if object.Kind = KindUndecodable; errors.As(object.Cause, new(*logformat.SealedError)) {
			object.Kind = KindSeal
		}
	case object.Entry.IsStray():
		// The entries of a cluster that has replaced this one look like strays too.
		if err := s.CheckIdentity(ctx); err != nil {
			return Object{}, err
		}
		object.Kind = KindStray
	}
	return object, nil
}

// ReadPrefix returns up to maxBytes bytes of the object at position, objectstore.ErrNotFound or retry.ErrUnreadable.
func (s *Store) ReadPrefix(ctx context.Context, position uint64, maxBytes int) (prefix []byte, err error) {
	key := logformat.FormatKey(position)
	err = s.bucket.DoRead(ctx, key, func(ctx context.Context) error {
		prefix, err = s.bucket.Store.GetPrefix(ctx, key, maxBytes)
		return err
	})
	return prefix, err
}

// IsOccupied reports whether a GET finds an object of any Kind at position. It may return retry.ErrUnreadable.
func (s *Store) IsOccupied(ctx context.Context, position uint64) (bool, error) {
	_, err := s.ReadPrefix(ctx, position, 1)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// ReadChecksum returns the trailer of a listed entry without verifying it, objectstore.ErrNotFound or retry.ErrUnreadable.
func (s *Store) ReadChecksum(ctx context.Context, listed ObjectInfo) (uint32, error) {
	if listed.Size <= crc32.Size {
		return 0, objectstore.ErrNotFound
	}
	key, trailer := logformat.FormatKey(listed.Position), []byte(nil)
	if err := s.bucket.DoRead(ctx, key, func(ctx context.Context) error {
		trailer = make([]byte, crc32.Size)
		err := s.bucket.Store.GetRange(ctx, key, listed.Size-crc32.Size, trailer)
		if err != nil && ctx.Err() == nil && !errors.Is(err, objectstore.ErrNotFound) {
			// A collector may have written a tombstone since the listing.
			if prefix, err := s.bucket.Store.GetPrefix(ctx, key, 1); err == nil && len(prefix) == 0 {
				return objectstore.ErrNotFound
			}
		}
		return err
	}); err != nil {
		return 0, err
	}
	return logformat.ReadChecksum(trailer), nil
}
