package storetest

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// Server is a running server, with the provider's part of the checks.
type Server struct {
	Endpoint string
	// BucketURL names an existing bucket, and MissingBucketURL one that does not exist yet.
	BucketURL, MissingBucketURL string
	// Open returns a new back end that reaches storeURL through endpoint.
	Open func(t *testing.T, endpoint, storeURL string) objectstore.Backend
	// LimitPage changes the request of a listing so that the server returns at most keyCount keys.
	LimitPage func(request *http.Request, keyCount int) error
	// MayFailLosers is as in Subject.
	MayFailLosers bool
	// ReplacesVacantKey records a server's defect: it ignores the condition of Replace if the key is vacant.
	ReplacesVacantKey bool
	// CreatesBucketOnWrite is set if a write into a missing bucket succeeds.
	CreatesBucketOnWrite bool
	// HidesLifecycle is set if the provider's storage API has no request for lifecycle rules.
	HidesLifecycle bool
	// HasNoSettings is set if CheckSettings needs no request.
	HasNoSettings bool
	// IsAuthentication, unless nil, selects the requests for credentials, which each gateway forwards unchanged.
	IsAuthentication func(*http.Request) bool
	// LacksCopy is set if the server does not implement its provider's copy.
	LacksCopy bool
}

// backendFixture is one check's own prefix on a shared server.
type backendFixture struct {
	Subject
	server   Server
	storeURL string
	backend  objectstore.Backend
}

// RunBackendChecks runs StoreChecks, the checks of Admin and those of faulty gateways as subtests.
func RunBackendChecks(t *testing.T, server Server) {
	checks := map[string]func(backendFixture, *testing.T){
		"PrefixIsolation":     backendFixture.checkPrefixIsolation,
		"MissingBucket":       backendFixture.checkMissingBucket,
		"OpenParent":          backendFixture.checkOpenParent,
		"Replace":             backendFixture.checkReplace,
		"SelfTest":            backendFixture.checkSelfTest,
		"DateOfLostRace":      backendFixture.checkDateOfLostRace,
		"RequestCounts":       backendFixture.checkRequestCounts,
		"CloseConnections":    backendFixture.checkCloseConnections,
		"ForeignError":        backendFixture.checkForeignError,
		"ForeignSuccess":      backendFixture.checkForeignSuccess,
		"ForeignCopyResponse": backendFixture.checkForeignCopyResponse,
		"LostResponse":        backendFixture.checkLostResponse,
		"ShortPages":          backendFixture.checkShortPages,
		"CorruptUpload":       backendFixture.checkCorruptUpload,
		"TruncatedResponse":   backendFixture.checkTruncatedResponse,
	}
	for name, check := range StoreChecks {
		checks[name] = func(f backendFixture, t *testing.T) { check(f.Subject, t) }
	}
	if server.LacksCopy {
		checks["Copy"] = backendFixture.checkMissingCopy
	}
	for name, check := range checks {
		t.Run(name, func(t *testing.T) {
			storeURL := server.BucketURL + "/contract/" + name
			backend := server.Open(t, server.Endpoint, storeURL)
			subject := Subject{
				Store: backend, Clock: backend, Capabilities: backend.Capabilities(),
				Context: t.Context(), Scheduler: scheduler.System{}, GetStoreTime: time.Now, MayFailLosers: server.MayFailLosers,
			}
			check(backendFixture{subject, server, storeURL, backend}, t)
		})
	}
}

func (f backendFixture) openBackend(t *testing.T, storeURL string) objectstore.Backend {
	return f.server.Open(t, f.server.Endpoint, storeURL)
}

func (f backendFixture) checkPrefixIsolation(t *testing.T) {
	require.NoError(t, f.openBackend(t, f.storeURL+"-sibling").Put(t.Context(), "key", nil))
	f.requireVacant(t, "key")
	assert.Empty(t, f.listKeys(t, "", "", 0))
}

// checkMissingBucket matters because ErrNotFound would pass for the tail of the log.
func (f backendFixture) checkMissingBucket(t *testing.T) {
	backend := f.openBackend(t, f.server.MissingBucketURL+"/prefix")
	for name, send := range listRequests(backend) {
		if f.server.CreatesBucketOnWrite && (name == "Put" || name == "Create") {
			continue
		}
		err := send(t.Context())
		assert.ErrorIs(t, err, objectstore.ErrNoBucket, name)
		assertNoAnswer(t, err, name)
	}
	require.NoError(t, backend.CreateBucket(t.Context()))
	assert.ErrorIs(t, getError(f.openBackend(t, backend.Location().String()).Get(t.Context(), "key")), objectstore.ErrNotFound)
	// The client of a directory bucket repeats its last failure to create a session until the next attempt.
	testassert.WaitUntil(t, "the first client finds the bucket", func() bool { return errors.Is(getError(backend.Get(t.Context(), "key")), objectstore.ErrNotFound) })
}

// checkOpenParent covers what the refusal of a nested prefix needs.
func (f backendFixture) checkOpenParent(t *testing.T) {
	require.Equal(t, f.storeURL, f.backend.Location().String())
	key, ancestor := "key", f.backend
	require.NoError(t, f.Put(t.Context(), key, []byte("body")))
	for parent, segment := ancestor.OpenParent(); parent != nil; parent, segment = parent.OpenParent() {
		require.Equal(t, ancestor.Location().String(), parent.Location().String()+"/"+segment)
		require.NotContains(t, segment, "/")
		key, ancestor = segment+"/"+key, parent
		require.NoError(t, getError(parent.Get(t.Context(), key)))
	}
	assert.Equal(t, f.server.BucketURL, ancestor.Location().String())
}

func (f backendFixture) checkReplace(t *testing.T) {
	ctx := t.Context()
	_, _, err := f.backend.GetWithVersion(ctx, "key")
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.NoError(t, f.Create(ctx, "key", []byte("first")))
	body, version, err := f.backend.GetWithVersion(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, "first", string(body))
	require.NoError(t, f.backend.Replace(ctx, "key", []byte("second"), version))
	require.ErrorIs(t, f.backend.Replace(ctx, "key", []byte("late"), version), objectstore.ErrModified)
	f.requireBody(t, "key", []byte("second"))

	require.NoError(t, f.Delete(ctx, "key"))
	err = f.backend.Replace(ctx, "key", []byte("late"), version)
	if f.server.ReplacesVacantKey {
		assert.NoError(t, err, "the server no longer has the defect")
		return
	}
	assert.ErrorIs(t, err, objectstore.ErrModified)
	f.requireVacant(t, "key")
}

func (f backendFixture) checkSelfTest(t *testing.T) {
	require.NoError(t, selftest.Run(t.Context(), f.backend))
	require.NoError(t, selftest.CheckReplace(t.Context(), f.backend))
	assert.Empty(t, f.listKeys(t, "", "", 0))
}

func (f backendFixture) checkDateOfLostRace(t *testing.T) {
	require.NoError(t, f.openBackend(t, f.storeURL).Create(t.Context(), "key", nil))
	require.ErrorIs(t, f.Create(t.Context(), "key", nil), objectstore.ErrExists)
	assert.NoError(t, objectstore.CheckClock(f.Clock))
}

func (f backendFixture) checkRequestCounts(t *testing.T) {
	for _, send := range listRequests(f.backend) {
		_ = send(t.Context()) // A request counts whatever its result.
	}
	assert.Equal(t, objectstore.RequestCounts{PutCount: 4, GetCount: 3}, f.backend.CountRequests(), "a write needs no read to confirm it")
}

func (f backendFixture) checkCloseConnections(t *testing.T) {
	f.requireVacant(t, "key")
	f.backend.CloseConnections()
	assertNoAnswer(t, getError(f.Get(t.Context(), "key")), "Get")
}
