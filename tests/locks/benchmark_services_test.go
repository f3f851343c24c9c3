package locks_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/workload"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

var (
	serviceCount     = flag.Int("services", 4000, "number of services, each with its own user, in BenchmarkServices")
	servicesDuration = flag.Duration("services-duration", 100*time.Second, "length of BenchmarkServices")
)

// BenchmarkServices starts all services at once on seven members with TLS, then
// restarts each member in turn, and then kills the largest zone.
func BenchmarkServices(b *testing.B) {
	// One process would need a descriptor for each pair of a service and a member.
	const memberCount, shardCount, registrationTime = 7, 4, 30 * time.Second
	b.Setenv("GOMAXPROCS", "8")
	cluster, authority := startCluster(b, testcluster.Options{MemberCount: 1}), testcert.NewAuthority(b)
	certificate := authority.Issue(b, "server")
	cluster.Members[0].Stop()
	for range memberCount - 1 {
		cluster.AddStoppedMember()
	}
	var endpoints []string
	for _, member := range cluster.Members {
		address := teststore.ReserveAddress(b)
		endpoints = append(endpoints, address)
		member.ServeFlags = []string{"--listen-client-urls", "https://" + address, "--cert-file", certificate.CertificateFile, "--key-file", certificate.KeyFile}
		member.Start()
	}
	cluster.WaitReady()
	newBench := func(arguments ...string) *exec.Cmd {
		return testcluster.NewCommand(b, time.Hour, append(append([]string{"bench"}, arguments...),
			"--endpoints", strings.Join(endpoints, ","), "--cacert", authority.CertificateFile, "--password", "secret", "--users", strconv.Itoa(*serviceCount))...)
	}
	start := time.Now()
	output, err := newBench("enable-auth").CombinedOutput()
	require.NoError(b, err, "%s", output)
	b.ReportMetric(time.Since(start).Seconds(), "add-users-s")

	start = time.Now().Add(3 * time.Second).Truncate(time.Second)
	shards, directory := map[string]*exec.Cmd{}, b.TempDir()
	for index := range shardCount {
		path := filepath.Join(directory, strconv.Itoa(index))
		shards[path] = newBench("services", "--clients", strconv.Itoa(*serviceCount), "--shard", fmt.Sprint(index, "/", shardCount),
			"--duration", servicesDuration.String(), "--start-time", start.Format(time.RFC3339), "--json", path)
		shards[path].Stderr = os.Stderr
		require.NoError(b, shards[path].Start())
	}
	time.Sleep(time.Until(start) + registrationTime)
	for _, member := range cluster.Members {
		member.Stop()
		member.Restart()
		time.Sleep(3 * time.Second)
	}
	time.Sleep(5 * time.Second)
	for _, member := range cluster.Members {
		if member.Zone == cluster.Members[0].Zone {
			member.Kill()
		}
	}
	require.Less(b, time.Since(start)+20*time.Second, *servicesDuration, "the leases must have time to expire: raise -services-duration")

	var total workload.ServiceFigures
	for path, shard := range shards {
		_ = shard.Wait() // The report has the errors that set the exit status.
		var report workload.Report
		require.NoError(b, json.Unmarshal(testassert.RequireOK(os.ReadFile(path))(b), &report))
		figures := report.Summary.Services
		total.RegisteredCount += figures.RegisteredCount
		total.LostLeaseCount += figures.LostLeaseCount
		total.RefusalCount += figures.RefusalCount
		total.LastRegistration = max(total.LastRegistration, figures.LastRegistration)
	}
	b.ReportMetric(float64(total.RegisteredCount), "registered")
	b.ReportMetric(total.LastRegistration, "last-registration-s")
	b.ReportMetric(float64(total.LostLeaseCount), "lost-leases")
	b.ReportMetric(float64(total.RefusalCount), "refusals")
}
