package operations_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// startResponseHook returns the flag for an endpoint that calls hook between the store's response and its own.
func (f *moveFixture) startResponseHook(hook func(*http.Request)) string {
	proxy := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(f.store.Endpoint))(f.t))
	proxy.ModifyResponse = func(response *http.Response) error {
		hook(response.Request)
		return nil
	}
	server := httptest.NewServer(proxy)
	f.t.Cleanup(server.Close)
	return "--s3-endpoint=" + server.URL
}

// TestMoveSealsNothingDuringDeletionOfTarget deletes an object of an earlier command, once the repeated one has listed it.
func TestMoveSealsNothingDuringDeletionOfTarget(t *testing.T) {
	for _, keyPrefix := range []string{logformat.KeyPrefix, "checkpoints/data/"} {
		t.Run(keyPrefix, func(t *testing.T) {
			f := startMoveStore(t)
			f.requireSuccess("init")
			f.member = testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: f.store, ServeFlags: []string{"--checkpoint-interval", "300ms"}}).Members[0]
			testassert.WaitUntil(t, "a checkpoint is verified", func() bool {
				f.putKeys(5, "value")
				return len(f.listKeys(sourceURL, "checkpoints/verified/")) > 0
			})
			f.member.Kill()
			f.interruptMove()
			target, key := f.store.Open(t, targetURL), f.listKeys(targetURL, keyPrefix)[0]
			deleteKey := sync.OnceFunc(func() { assert.NoError(t, target.Delete(t.Context(), key)) })
			// The command compares each entry with its copy, and so does not notice a deletion after that.
			gateway := f.startResponseHook(func(request *http.Request) {
				if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "/next/"+logformat.FormatKey(1)) {
					deleteKey()
				}
			})
			assert.Contains(t, f.requireFailure(formatMove(sourceURL, targetURL, gateway)...), key+" was deleted from the target")
			assert.Empty(t, f.listKeys(sourceURL, cluster.MoveKey))
			f.requireSuccess(formatMove(sourceURL, targetURL)...)
			f.requireSuccess("verify", "--store", targetURL, "--work-dir", t.TempDir())
			f.restartMember(targetURL)
		})
	}
}

// TestSealedMoveRefusesLeftoverSeals has the objects of a move of release 0.4, which took log stores that the cluster had left.
func TestSealedMoveRefusesLeftoverSeals(t *testing.T) {
	const lateEntriesCase = "among entries that follow the decision"
	for name, entryCount := range map[string]int{"below the new seal": 2 * logformat.ClaimWindow, "above the new seal": 0, lateEntriesCase: 0} {
		t.Run(name, func(t *testing.T) {
			logFlag := formatLogFlag(logURLA, logURLB)
			f := startMoveFixture(t, logFlag)
			f.member.Kill()
			f.requireSuccess(formatMove(sourceURL, targetURL)...)
			seals := f.readSeals(logURLA)
			f.deletePrefixes(sourceURL, logURLA, logURLB)
			if entryCount > 0 {
				f.restartMember(targetURL)
				f.putKeys(entryCount, "value")
				f.member.Kill()
			}
			source := f.store.Open(t, targetURL)
			identity := testassert.RequireOK(cluster.Load(t.Context(), source))(t)
			origin, moveBack := identity.Origin, formatMove(targetURL, sourceURL, logFlag)
			// Release 0.4 wrote no empty entries, and this one writes none in a full source.
			require.Contains(t, f.requireFailure(append(moveBack, f.startGateway(func(request *http.Request) int {
				switch {
				case isPutBelow(request, sourceURL, cluster.IdentityKey):
					return http.StatusForbidden
				case isPutBelow(request, targetURL, logformat.KeyPrefix) && len(f.listKeys(targetURL, cluster.MoveKey)) == 0:
					return http.StatusInsufficientStorage
				case isPutBelow(request, targetURL, cluster.MoveKey) && name == lateEntriesCase:
					for position := origin.SealPosition; position <= origin.SealPosition+1; position++ {
						entry := logformat.EncodeEntry(logformat.Entry{Position: position, Timestamp: time.Now().UnixMilli()}, identity.ClusterID)
						assert.NoError(t, source.Put(t.Context(), logformat.FormatKey(position), entry))
					}
				}
				return 0
			}))...), "the source may be sealed")
			leftoverKey := logformat.FormatKey(origin.SealPosition + 1)
			for _, logURL := range []string{logURLA, logURLB} {
				require.NoError(t, f.store.Open(t, logURL).Put(t.Context(), leftoverKey, seals[leftoverKey]))
			}
			assert.Contains(t, f.requireFailure(moveBack...), "left from before the previous move")
			for _, logURL := range []string{logURLA, logURLB} {
				for key := range seals {
					require.NoError(t, f.store.Open(t, logURL).Delete(t.Context(), key))
				}
			}
			f.requireSuccess(moveBack...)
			f.restartMember(sourceURL)
		})
	}
}

func TestCommandsNameTheStateOfAMove(t *testing.T) {
	f := startMoveFixture(t, formatLogFlag(logURLA, logURLB))
	f.member.Kill()
	source := f.store.Open(t, sourceURL)
	clusterID := testassert.RequireOK(cluster.Load(t.Context(), source))(t).ClusterID
	testassert.RequireOK(cluster.DecideMove(t.Context(), source, cluster.Move{ID: 1, ClusterID: clusterID, TargetURL: targetURL, MinSealPosition: 1}))(t)
	assert.Contains(t, f.requireFailure("log-stores", logURLA, logURLC), "delete the source's "+cluster.MoveKey)
	require.NoError(t, source.Delete(t.Context(), cluster.MoveKey))
	f.requireSuccess("log-stores", logURLA, logURLC)
	f.requireSuccess(formatMove(sourceURL, targetURL)...)
	assert.Contains(t, f.requireSuccess("init", "--allow-existing"), "has moved to "+`"`+targetURL)
}
