// Package etcdsnapshot reads the bbolt file that `etcdctl snapshot save` gets from etcd.
package etcdsnapshot

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// In the key bucket, etcd files each change under its revision, '_' and its
// subrevision, big-endian. One more byte marks a deletion.
const (
	keyBucket     = "key"
	changeIDSize  = 8 + 1 + 8
	tombstoneMark = 't'
)

// head locates the newest change of a live key.
type head struct {
	key      string
	changeID [changeIDSize]byte
}

// Snapshot implements state.Contents. Like etcd, it holds all keys, without
// their values, in memory.
type Snapshot struct {
	database *bbolt.DB
	summary  state.Summary
	// heads is in key order.
	heads        []head
	historyCount int64
	// placeholders replace the heads of their keys. That of a key which does not exist is nil.
	placeholders map[string]*mvccpb.KeyValue
}

// Options configures Open.
type Options struct {
	// SkipsHashCheck accepts a file without a valid checksum, such as a member's own database.
	SkipsHashCheck bool
	// SeparatesHistory selects the keys before the oldest events, instead of the newest keys. ScanHistory has those
	// events. Keys that they change first can be placeholders, so the caller must compact the summary's revision.
	SeparatesHistory bool
}

// Open verifies the checksum of the file and indexes it.
func Open(path string, options Options) (_ *Snapshot, err error) {
	s := &Snapshot{summary: state.Summary{Revision: 1, Settings: command.DefaultSettings(), LeaseTTLs: map[int64]int64{}}}
	s.database, err = readDatabase(path, options.SkipsHashCheck, func(tx *bbolt.Tx) error {
		return cmp.Or(s.readCompactedRevision(tx), s.indexKeys(tx, options.SeparatesHistory), s.readLeases(tx), s.readAuth(tx))
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// ReadAuth returns only the users and roles of a snapshot.
func ReadAuth(path string) (*auth.State, error) {
	var s Snapshot
	database, err := readDatabase(path, false, s.readAuth)
	if err != nil {
		return nil, err
	}
	return s.summary.Auth, database.Close()
}

// Close releases the file.
func (s *Snapshot) Close() error { return s.database.Close() }

// scanBucket treats a missing bucket as an empty one, as etcd does.
func scanBucket(tx *bbolt.Tx, name string, visit func(key, value []byte) error) error {
	bucket := tx.Bucket([]byte(name))
	if bucket == nil {
		return nil
	}
	if err := bucket.ForEach(visit); err != nil {
		return fmt.Errorf("read etcd's bucket %q: %w", name, err)
	}
	return nil
}

func (s *Snapshot) indexKeys(tx *bbolt.Tx, separatesHistory bool) error {
	if tx.Bucket([]byte(keyBucket)) == nil {
		return fmt.Errorf("file is not an etcd snapshot: it has no bucket %q", keyBucket)
	}
	if separatesHistory {
		if err := s.separateOldestRevision(tx.Bucket([]byte(keyBucket))); err != nil {
			return err
		}
	}
	changeIDs := map[string][changeIDSize]byte{}
	var keyValue mvccpb.KeyValue
	if err := scanBucket(tx, keyBucket, func(changeID, value []byte) error {
		event, err := decodeChange(changeID, value, &keyValue)
		if err != nil {
			return err
		}
		if separatesHistory && keyValue.ModRevision > s.summary.Revision {
			s.historyCount++
			return nil
		}
		s.summary.Revision = max(s.summary.Revision, keyValue.ModRevision)
		// `etcdutl snapshot restore --bump-revision` leaves a change without a key.
		if event.Type == mvccpb.Event_DELETE || len(keyValue.Key) == 0 {
			delete(changeIDs, string(keyValue.Key))
		} else {
			changeIDs[string(keyValue.Key)] = [changeIDSize]byte(changeID)
		}
		return nil
	}); err != nil {
		return err
	}
	for key, placeholder := range s.placeholders {
		if changeIDs[key] = [changeIDSize]byte{}; placeholder == nil {
			delete(changeIDs, key)
		}
	}
	s.heads, s.summary.KeyCount = make([]head, 0, len(changeIDs)), int64(len(changeIDs))
	for key, changeID := range changeIDs {
		s.heads = append(s.heads, head{key, changeID})
	}
	slices.SortFunc(s.heads, func(a, b head) int { return cmp.Compare(a.key, b.key) })
	return nil
}

// readCompactedRevision also finds the newest revision if a compaction has removed its change, a deletion.
func (s *Snapshot) readCompactedRevision(tx *bbolt.Tx) error {
	return scanBucket(tx, "meta", func(name, value []byte) error {
		if (string(name) == "scheduledCompactRev" || string(name) == "finishedCompactRev") && len(value) >= changeIDSize {
			s.summary.Revision = max(s.summary.Revision, int64(binary.BigEndian.Uint64(value)))
		}
		return nil
	})
}

func (s *Snapshot) readLeases(tx *bbolt.Tx) error {
	return scanBucket(tx, "lease", func(_, value []byte) error {
		// etcd's API module lacks the stored message, whose ID and TTL are fields 1 and 2, as here.
		var lease pb.LeaseCheckpoint
		err := proto.Unmarshal(value, &lease)
		s.summary.LeaseTTLs[lease.ID] = max(lease.Remaining_TTL, command.MinLeaseTTL)
		return err
	})
}

func (s *Snapshot) readAuth(tx *bbolt.Tx) error {
	var isEnabled bool
	var revision uint64
	var users []*authpb.User
	var roles []*authpb.Role
	err := cmp.Or(
		scanBucket(tx, "auth", func(name, value []byte) error {
			if string(name) == "authEnabled" {
				isEnabled = bytes.Equal(value, []byte{1})
			} else if string(name) == "authRevision" && len(value) == 8 {
				revision = binary.BigEndian.Uint64(value)
			}
			return nil
		}),
		scanBucket(tx, "authUsers", func(_, value []byte) error {
			users = append(users, &authpb.User{})
			return proto.Unmarshal(value, users[len(users)-1])
		}),
		scanBucket(tx, "authRoles", func(_, value []byte) error {
			roles = append(roles, &authpb.Role{})
			return proto.Unmarshal(value, roles[len(roles)-1])
		}))
	s.summary.Auth = auth.Import(isEnabled, revision, users, roles)
	return err
}

// GetSummary implements state.Contents.
func (s *Snapshot) GetSummary() state.Summary { return s.summary }

// ScanRequestIDs implements state.Contents. etcd has no request IDs.
func (s *Snapshot) ScanRequestIDs(func(id, record []byte) error) error { return nil }

// ScanKeys implements state.Contents.
func (s *Snapshot) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	return s.database.View(func(tx *bbolt.Tx) error {
		changes := tx.Bucket([]byte(keyBucket))
		var keyValue mvccpb.KeyValue
		for index := range s.heads {
			current := s.placeholders[s.heads[index].key]
			if current == nil {
				current = &keyValue
				if err := proto.Unmarshal(changes.Get(s.heads[index].changeID[:]), current); err != nil {
					return err
				}
			}
			if err := visit(current); err != nil {
				return err
			}
		}
		return nil
	})
}
