package storetest_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storetest"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const keysPerRequest = 30

// defect is a provider's behaviour that a back end has failed to hide.
type defect string

const (
	noDefect          defect = ""
	inclusiveStart    defect = "the start key is inclusive"
	droppedStart      defect = "an inclusive start key is dropped, but counts toward the limit"
	singlePage        defect = "a listing ends with its first page"
	unorderedListing  defect = "listings have no order"
	directoryPrefixes defect = "a prefix must end in a slash"
	ignoredCondition  defect = "a create-only PUT overwrites"
	conflictIfExists  defect = "an occupied key is reported as a conflict"
	vacantKeyFails    defect = "the deletion of a vacant key fails"
	singleDelete      defect = "a deletion ends with its first request"
	emptyIsVacant     defect = "the range of an empty object is reported as vacant"
)

type defectiveStore struct {
	objectstore.Store
	defect defect
}

func (s defectiveStore) List(ctx context.Context, prefix string, limit int) ([]objectstore.ObjectInfo, error) {
	return s.ListAfter(ctx, prefix, "", limit)
}

func (s defectiveStore) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	objects, err := s.Store.ListAfter(ctx, prefix, afterKey, limit)
	switch _, startErr := s.Get(ctx, afterKey); {
	case s.defect == inclusiveStart && startErr == nil:
		objects = slices.Insert(objects, 0, objectstore.ObjectInfo{Key: afterKey})
	case s.defect == droppedStart && startErr == nil && limit > 0:
		objects = objects[:min(len(objects), limit-1)]
	case s.defect == singlePage:
		objects = objects[:min(len(objects), keysPerRequest)]
	case s.defect == unorderedListing:
		slices.Reverse(objects)
	case s.defect == directoryPrefixes && prefix != "" && !strings.HasSuffix(prefix, "/"):
		return nil, objectstore.ErrRejected
	}
	return objects, err
}

func (s defectiveStore) Create(ctx context.Context, key string, body []byte) error {
	if s.defect == ignoredCondition {
		return s.Put(ctx, key, body)
	}
	err := s.Store.Create(ctx, key, body)
	if s.defect == conflictIfExists && err != nil {
		return objectstore.ErrConflict
	}
	return err
}

func (s defectiveStore) Delete(ctx context.Context, keys ...string) error {
	if s.defect == singleDelete {
		keys = keys[:min(len(keys), keysPerRequest)]
	} else if s.defect == vacantKeyFails && len(keys) > 0 {
		if _, err := s.Get(ctx, keys[0]); err != nil {
			return err
		}
	}
	return s.Store.Delete(ctx, keys...)
}

func (s defectiveStore) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	prefix, err := s.Store.GetPrefix(ctx, key, maxBytes)
	if s.defect == emptyIsVacant && len(prefix) == 0 {
		return nil, objectstore.ErrNotFound
	}
	return prefix, err
}

// failureRecorder is a require.TestingT whose FailNow panics with the recorder itself.
type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { panic(r) }

// runOnSimulatedStore returns the failures of the check called name.
func runOnSimulatedStore(t *testing.T, name string, defect defect) []string {
	simulation, recorder := simscheduler.New(1), &failureRecorder{}
	defer simulation.Close()
	bucket := simstore.NewBucket(simulation)
	bucket.ListPageSize = keysPerRequest
	client := bucket.NewClient(simulation)
	subject := storetest.Subject{
		Store: client, Clock: client, Scheduler: simulation, GetStoreTime: bucket.Now,
		Capabilities: objectstore.Capabilities{HasOrderedListing: true, HasCopy: true, MaxKeysPerPage: keysPerRequest, MaxKeysPerDelete: keysPerRequest},
	}
	if defect != noDefect {
		subject.Store = defectiveStore{client, defect}
	}
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		defer func() {
			if value := recover(); value != nil && value != recorder {
				panic(value)
			}
		}()
		subject.Context = ctx
		storetest.StoreChecks[name](subject, recorder)
	}))
	return recorder.messages
}

func TestSimulatedStoreKeepsContract(t *testing.T) {
	for name := range storetest.StoreChecks {
		assert.Empty(t, runOnSimulatedStore(t, name, noDefect), name)
	}
}

func TestChecksDetectDefects(t *testing.T) {
	for name, defects := range map[string][]defect{
		"ListAfter":  {inclusiveStart, droppedStart},
		"ListPages":  {singlePage},
		"ListOrder":  {unorderedListing, directoryPrefixes},
		"Create":     {ignoredCondition, conflictIfExists},
		"CreateRace": {ignoredCondition},
		"Delete":     {vacantKeyFails, singleDelete},
		"GetPrefix":  {emptyIsVacant},
	} {
		for _, defect := range defects {
			assert.NotEmpty(t, runOnSimulatedStore(t, name, defect), "%s passes although %s", name, defect)
		}
	}
}
