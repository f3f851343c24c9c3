package tailrace_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace"
	"github.com/nilvane/tailrace/internal/dev/devstore"
)

func ExampleStart() {
	ctx := context.Background()
	store, directory, cleanUp := startExampleStore()
	defer cleanUp()
	if err := tailrace.Initialize(ctx, store); err != nil { // Only once in the life of a cluster.
		log.Panic(err)
	}

	config := tailrace.DefaultConfig()
	config.Store = store
	config.DataDirectory = directory + "/member"
	config.MemoryMiB = 512
	config.API.ListenURLs = []string{"http://127.0.0.1:0"}
	member, err := tailrace.Start(ctx, config)
	if err != nil {
		log.Panic(err)
	}

	etcd, err := clientv3.New(clientv3.Config{Endpoints: member.ClientURLs()})
	if err != nil {
		log.Panic(err)
	}
	defer etcd.Close()
	if _, err := etcd.Put(ctx, "greeting", "hello"); err != nil {
		log.Panic(err)
	}
	response, err := etcd.Get(ctx, "greeting")
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%s\n", response.Kvs[0].Value)

	if err := member.Stop(); err != nil {
		log.Panic(err)
	}
	// Output: hello
}

// startExampleStore stands in for a bucket on S3, which needs only tailrace.Store{URL: "s3://BUCKET/PREFIX"}.
func startExampleStore() (store tailrace.Store, directory string, cleanUp func()) {
	directory, err := os.MkdirTemp("", "tailrace-example")
	if err != nil {
		log.Panic(err)
	}
	server, err := devstore.Start(devstore.Options{Directory: directory + "/store", Address: "127.0.0.1:0", Buckets: []string{"example"}})
	if err != nil {
		log.Panic(err)
	}
	store = tailrace.Store{URL: "s3://example/cluster", Endpoint: server.Endpoint(), Credentials: credentials.NewStaticCredentialsProvider("example", "example", "")}
	return store, directory, func() {
		server.Close()
		os.RemoveAll(directory)
	}
}

// TestServiceRegistration is an example of a test with a temporary cluster.
func TestServiceRegistration(t *testing.T) {
	cluster := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{MemberCount: 3})
	etcd, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer etcd.Close()

	lease, err := etcd.Grant(t.Context(), 600)
	if err != nil {
		t.Fatal(err)
	}
	registration, err := etcd.Put(t.Context(), "/services/billing", "10.0.0.7:443", clientv3.WithLease(lease.ID))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := etcd.Revoke(t.Context(), lease.ID); err != nil {
		t.Fatal(err)
	}
	response := <-etcd.Watch(t.Context(), "/services/", clientv3.WithPrefix(), clientv3.WithRev(registration.Header.Revision+1))
	if len(response.Events) != 1 || response.Events[0].Type != clientv3.EventTypeDelete {
		t.Fatalf("expected one deletion, got %v (error: %v)", response.Events, response.Err())
	}
}
