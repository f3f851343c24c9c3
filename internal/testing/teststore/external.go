package teststore

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// startExternal starts a server in a process of its own, and creates the bucket.
func startExternal(t testing.TB, kind Kind) *Server {
	t.Helper()
	address, directory := ReserveAddress(t), t.TempDir()
	dataDirectory := filepath.Join(directory, "data")
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	server := &Server{Endpoint: "http://" + address}
	spec := devcluster.ProcessSpec{Name: string(kind), LogPath: filepath.Join(directory, "server.log")}
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	switch kind {
	case Versity:
		spec.Executable = testtool.InstallTool(t, "github.com/versity/versitygw/cmd/versitygw", "v1.8.0")
		spec.Arguments = []string{
			"--port", address, "--access", devcluster.AccessKey, "--secret", devcluster.SecretKey,
			"--health", "/health", "--keep-alive", "--quiet", "posix", dataDirectory,
		}
		spec.ReadyURL = server.Endpoint + "/health"
	case MinIO:
		// MinIO takes its credentials only from the environment.
		spec.Executable = findExecutable(t, "env")
		spec.Arguments = []string{
			"MINIO_ROOT_USER=" + devcluster.AccessKey, "MINIO_ROOT_PASSWORD=" + devcluster.SecretKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off",
			findExecutable(t, "minio"), "server", "--quiet", "--address", address, "--certs-dir", filepath.Join(directory, "certs"), dataDirectory,
		}
		spec.ReadyURL = server.Endpoint + "/minio/health/cluster"
	case SeaweedFS:
		spec.Executable, spec.Arguments = findExecutable(t, "weed"), listSeaweedArguments(t, address, dataDirectory)
		spec.ReadyURL = server.Endpoint + "/healthz"
	case Azurite:
		spec.Executable = findExecutable(t, "azurite-blob")
		spec.Arguments = []string{"--blobHost", host, "--blobPort", port, "--disableTelemetry", "--silent", "--location", dataDirectory}
		spec.Environment = []string{"AZURITE_ACCOUNTS=" + devcluster.AzureAccount + ":" + devcluster.AzureKey}
		server.Environment = []string{"AZURE_STORAGE_KEY=" + devcluster.AzureKey}
	case FakeGCS:
		spec.Executable = testtool.InstallTool(t, "github.com/fsouza/fake-gcs-server", "v1.56.1")
		spec.Arguments = []string{"-scheme", "http", "-host", host, "-port", port, "-public-host", host, "-backend", "memory", "-log-level", "error"}
	default:
		require.FailNow(t, "unknown kind of store", kind)
	}
	server.Process, err = devcluster.StartProcess(spec)
	require.NoError(t, err)
	t.Cleanup(server.Process.Kill)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if spec.ReadyURL != "" {
		require.NoError(t, server.Process.WaitReady(ctx))
	}
	// A server may answer before its storage is ready.
	store := server.Open(t, devcluster.FormatStoreURL(kind.GetScheme(), devcluster.Prefix))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.NoError(t, store.CreateBucket(ctx))
		require.NoError(t, store.Put(ctx, objectstore.FormatSelfTestKey("start"), make([]byte, 1<<20)))
		require.NoError(t, store.Delete(ctx, objectstore.FormatSelfTestKey("start")))
	}, startTimeout, 100*time.Millisecond)
	return server
}

func findExecutable(t testing.TB, name string) string {
	path, err := exec.LookPath(name)
	require.NoError(t, err, "scripts/test-clients installs it")
	return path
}

func listSeaweedArguments(t testing.TB, address, directory string) []string {
	getPort := func(address string) string {
		_, port, err := net.SplitHostPort(address)
		require.NoError(t, err)
		return port
	}
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
		devcluster.AccessKey, devcluster.SecretKey), 0o600))
	arguments := []string{
		"server", "-dir", directory, "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-volume.max", "100", "-master.volumeSizeLimitMB", "64",
		"-s3", "-s3.config", configPath, "-s3.port", getPort(address), "-s3.port.iceberg", "0", "-master.telemetry=false",
	}
	for _, name := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		arguments = append(arguments, "-"+name, getPort(ReserveAddress(t)))
	}
	return arguments
}
