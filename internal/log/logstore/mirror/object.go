package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Routes and registers are create-only, and a late PUT of the prefix's previous cluster can take the key of one. So each names
// its log. If the key has another log's object, which never changes, all processes use an alternate key instead.

const formatVersion = 1

// objectHeader starts each route and register.
type objectHeader struct {
	FormatVersion int `json:"format_version"`
	// LogID is the ID of the head of the initial chain. Release 0.4 omits it.
	LogID uint64 `json:"log_id,string,omitempty"`
}

func (s *Store) newObjectHeader() objectHeader {
	return objectHeader{formatVersion, s.config.Identity.Log.InitialChain.Head.ID}
}

func (s *Store) formatAlternateKey(key string) string {
	return fmt.Sprintf("%s.%d", key, s.newObjectHeader().LogID)
}

// readOwnObject makes one attempt to decode this log's route or register for key into object. It returns the key that it has read last.
func (s *Store) readOwnObject(ctx context.Context, key string, object any) (ownKey string, err error) {
	for _, ownKey = range []string{key, s.formatAlternateKey(key)} {
		body, err := s.Store.Get(ctx, ownKey)
		if err != nil {
			return ownKey, err
		}
		var header objectHeader
		if err := json.Unmarshal(body, &header); err != nil {
			return ownKey, fmt.Errorf("%s: %w", ownKey, err)
		} else if header.FormatVersion != formatVersion {
			return ownKey, fmt.Errorf("%s has format version %d, expected %d (upgrade tailrace)", ownKey, header.FormatVersion, formatVersion)
		} else if header.LogID != 0 && header != s.newObjectHeader() {
			continue
		} else if err := json.Unmarshal(body, object); err != nil {
			return ownKey, fmt.Errorf("%s: %w", ownKey, err)
		}
		return ownKey, nil
	}
	return ownKey, fmt.Errorf("%s belongs to another log", ownKey)
}

// createOwnObject makes one attempt to create object as this log's route or register for key. If it returns nil, object is the stored one, which may be another process's.
func createOwnObject[T any](ctx context.Context, s *Store, key string, object *T) error {
	body, err := json.Marshal(object)
	if err != nil {
		return err
	}
	for targetKey := key; ; {
		if err := s.Store.Create(ctx, targetKey, body); !errors.Is(err, objectstore.ErrExists) && !errors.Is(err, objectstore.ErrConflict) {
			return err
		}
		var stored T
		ownKey, err := s.readOwnObject(ctx, key, &stored)
		if !errors.Is(err, objectstore.ErrNotFound) {
			*object = stored
			return err
		} else if ownKey == targetKey || ownKey == key {
			return fmt.Errorf("%s: %w", ownKey, objectstore.ErrConflict)
		}
		targetKey = ownKey
	}
}
