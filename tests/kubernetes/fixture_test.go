// Package kubernetes_test runs the storage suite of k8s.io/apiserver against Tailrace. It is a
// separate module so that Kubernetes is no dependency of the product.
package kubernetes_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/cacher"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/utils/clock"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	resourcePrefix = "/pods/"
	unrelatedKey   = "/unrelated"
	// valuePrefix is the transformer prefix that the suite expects.
	valuePrefix = "test!"
	// caseTimeout only turns a hang into a failure.
	caseTimeout  = 10 * time.Minute
	pollInterval = 20 * time.Millisecond
)

var groupResource = schema.GroupResource{Resource: "pods"}

func newPod() runtime.Object     { return &example.Pod{} }
func newPodList() runtime.Object { return &example.PodList{} }

// fixture is the API server's storage layer on a cluster of its own: the cases depend on exact
// revisions and some compact, so they cannot share one.
type fixture struct {
	storage.Interface

	members []*testcluster.Member
	// storageClient is the storage layer's, and has the recorders. client bypasses them.
	storageClient     *kubernetes.Client
	client            *clientv3.Client
	readRecorder      *suite.KVRecorder
	listRecorder      *suite.KubernetesRecorder
	codec             *breakableCodec
	prefixTransformer *suite.PrefixTransformer
	transformer       *replaceableTransformer
}

func newFixture(t *testing.T) *fixture {
	settings := command.DefaultSettings()
	settings.AutoCompaction = false
	cluster := testcluster.Start(t, testcluster.Options{
		Faults: testcluster.NewReferenceFaults(t), Settings: settings, ServeFlags: []string{"--watch-progress-notify-interval", "1s"},
	})
	storageClient, err := kubernetes.New(clientv3.Config{Endpoints: cluster.ClientEndpoints(), Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = storageClient.Close() })

	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	require.NoError(t, example.AddToScheme(scheme))
	require.NoError(t, examplev1.AddToScheme(scheme))
	f := &fixture{
		storageClient:     storageClient,
		members:           cluster.Members,
		client:            cluster.NewClient(),
		listRecorder:      suite.NewKubernetesRecorder(storageClient.Kubernetes),
		codec:             &breakableCodec{Codec: apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion)},
		prefixTransformer: suite.NewPrefixTransformer([]byte(valuePrefix), false),
		transformer:       &replaceableTransformer{},
	}
	f.transformer.replace(f.prefixTransformer)
	f.readRecorder = suite.NewKVRecorder(storageClient.KV, f.listRecorder)
	storageClient.KV, storageClient.Kubernetes = f.readRecorder, f.listRecorder

	// With an interval of 0, the compactor only follows the compactions of compactHistory.
	compactor := etcd3.NewCompactor(f.client, 0, clock.RealClock{}, nil)
	t.Cleanup(compactor.Stop)
	versioner := storage.APIObjectVersioner{}
	store, err := etcd3.New(storageClient, compactor, f.codec, newPod, newPodList, "", resourcePrefix, groupResource,
		f.transformer, etcd3.NewDefaultLeaseManagerConfig(), etcd3.NewDefaultDecoder(f.codec, versioner), versioner)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	f.Interface = store
	return f
}

// UpdateTransformer implements suite.InterfaceWithTransformerOverride.
func (f *fixture) UpdateTransformer(modify suite.TransformerModifier) (restore func()) {
	f.transformer.replace(modify(f.prefixTransformer))
	return func() { f.transformer.replace(f.prefixTransformer) }
}

// UpdatePrefixTransformer implements suite.InterfaceWithPrefixTransformer.
func (f *fixture) UpdatePrefixTransformer(modify suite.PrefixTransformerModifier) (restore func()) {
	return f.UpdateTransformer(func(value.Transformer) value.Transformer {
		return modify(suite.NewPrefixTransformer([]byte(valuePrefix), false))
	})
}

func (f *fixture) increaseRevision(ctx context.Context, t *testing.T) int64 {
	response, err := f.client.Put(ctx, unrelatedKey, "")
	require.NoError(t, err)
	return response.Header.Revision
}

// compactHistory compacts as an API server does, and waits until the storage layer has noticed.
func (f *fixture) compactHistory(ctx context.Context, t *testing.T, resourceVersion string) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	require.NoError(t, err)
	for keyVersion, compactedRevision := int64(0), int64(0); compactedRevision != revision; {
		keyVersion, _, compactedRevision, err = etcd3.Compact(ctx, f.client, keyVersion, revision)
		require.NoError(t, err)
	}
	// The suite expects the next watch to fail. As in etcd, a member that has not yet applied the
	// compaction still serves the old events, so make each one catch up through a default read.
	for _, member := range f.members {
		_, err := member.NewClient().Get(ctx, unrelatedKey)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return f.CompactRevision() == revision }, caseTimeout, pollInterval)
}

func (f *fixture) checkStoredPod(ctx context.Context, t *testing.T, key string) {
	response, err := f.client.Get(ctx, key)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	var pod example.Pod
	require.NoError(t, runtime.DecodeInto(f.codec, response.Kvs[0].Value[len(valuePrefix):], &pod))
	require.Empty(t, pod.ResourceVersion)
}

// checkListCost requires that a list decoded objectCount objects, and made no more requests than
// the API server needs when it doubles pageSize after each page.
func (f *fixture) checkListCost(t *testing.T, pageSize, objectCount uint64) {
	expectedRequestCount := uint64(1)
	for pageSize > 0 && pageSize*(1<<expectedRequestCount-1) < objectCount {
		expectedRequestCount++
	}
	require.Equal(t, objectCount, f.prefixTransformer.GetReadsAndReset(), "decoded objects")
	require.Equal(t, expectedRequestCount, f.readRecorder.GetReadsAndReset()+f.readRecorder.GetStreamReadsAndReset(), "requests")
}

func (f *fixture) listKeys(ctx context.Context) (keys []string, err error) {
	response, err := f.client.Get(ctx, resourcePrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, pair := range response.Kvs {
		keys = append(keys, string(pair.Key))
	}
	return keys, nil
}

// startWatchCache returns the storage layer behind the API server's watch cache.
func (f *fixture) startWatchCache(ctx context.Context, t *testing.T) storage.Interface {
	cache, err := cacher.NewCacherFromConfig(cacher.Config{
		Storage: f, Versioner: f.Versioner(), GroupResource: groupResource, ResourcePrefix: resourcePrefix,
		EventsHistoryWindow: cacher.DefaultEventFreshDuration, Codec: f.codec, Clock: clock.RealClock{},
		NewFunc: newPod, NewListFunc: newPodList, GetAttrsFunc: storage.DefaultNamespaceScopedAttr,
		KeyFunc: func(object runtime.Object) (string, error) { return storage.NamespaceKeyFunc(resourcePrefix, object) },
	})
	require.NoError(t, err)
	t.Cleanup(cache.Stop)
	require.NoError(t, cache.Wait(ctx))
	delegator := cacher.NewCacheDelegator(cache, f)
	t.Cleanup(delegator.Stop)
	return delegator
}
