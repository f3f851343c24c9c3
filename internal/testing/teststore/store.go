// Package teststore starts object stores for tests.
package teststore

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const startTimeout = time.Minute

// Kind selects a server.
type Kind string

// The servers. The empty Kind means Devstore.
const (
	Devstore Kind = "devstore"
	// Versity is versitygw, an independent implementation that verifies signatures.
	Versity Kind = "versitygw"
	// MinIO and SeaweedFS must be on PATH.
	MinIO     Kind = "minio"
	SeaweedFS Kind = "seaweedfs"
	// Azurite is Microsoft's emulator of Azure Storage. azurite-blob must be on PATH.
	Azurite Kind = "azurite"
	// FakeGCS is an emulator of Google Cloud Storage.
	FakeGCS Kind = "fake-gcs-server"
)

// GetScheme returns the scheme of the server's store URLs. Devstore serves the others too.
func (k Kind) GetScheme() string {
	return cmp.Or(map[Kind]string{Azurite: "az", FakeGCS: "gs"}[k], "s3")
}

// Kinds lists every S3 server that needs only Go.
var Kinds = []Kind{Devstore, Versity}

// Server is an object store with the bucket devcluster.Bucket. It stops when the test ends.
type Server struct {
	Endpoint string
	// Environment holds the credentials that a client process needs beyond those of devcluster.BuildEnvironment.
	Environment []string
	// Devstore is nil for another Kind.
	Devstore *devstore.Server
	// Process is nil for Devstore.
	Process *devcluster.Process
}

// Start starts a server without faults.
func Start(t testing.TB, kind Kind) *Server {
	t.Helper()
	if kind != "" && kind != Devstore {
		return startExternal(t, kind)
	}
	server, err := devstore.Start(devstore.Options{
		Directory: t.TempDir(), Address: "127.0.0.1:0", Buckets: []string{devcluster.Bucket}, DisableSync: true,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return &Server{Endpoint: server.Endpoint(), Devstore: server}
}

// Open returns a client for storeURL.
func (s *Server) Open(t testing.TB, storeURL string) objectstore.Backend {
	t.Helper()
	store, err := devcluster.OpenStore(context.Background(), s.Endpoint, storeURL, devcluster.AccessKey)
	require.NoError(t, err)
	return store
}

// UpdateFaults changes the fault settings of a Devstore server. Calls must not overlap.
func (s *Server) UpdateFaults(t testing.TB, update func(*devstore.Faults)) {
	t.Helper()
	require.NotNil(t, s.Devstore, "fault injection needs the development store")
	faults := s.Devstore.GetFaults()
	update(&faults)
	require.NoError(t, s.Devstore.SetFaults(faults))
}

// ReserveAddress returns a loopback HOST:PORT that stays reserved until the test ends.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	address, reservation, err := devcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reservation.Close()) })
	return address
}
