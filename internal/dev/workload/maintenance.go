package workload

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	hashTimeout      = 10 * time.Minute
	hashAttemptCount = 3
	scrapeInterval   = 2 * time.Second
)

// ServerUsage is what an endpoint's /metrics reported during the measurement.
type ServerUsage struct {
	Endpoint         string  `json:"endpoint"`
	Cores            float64 `json:"cores"` // mean; 0 if it has no metrics
	MaxResidentBytes float64 `json:"max_resident_bytes"`
}

// monitorUsage sums increases of the CPU counter, so that it survives a restart.
func (r *run) monitorUsage(ctx context.Context, address string) ServerUsage {
	usage := ServerUsage{Endpoint: address}
	httpClient := &http.Client{Timeout: scrapeInterval, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: r.config.TLS}}
	var firstTime time.Time
	var previous, total float64
	for isRunning := r.sleepUntil(ctx, 0); isRunning; isRunning = sleepFor(ctx, scrapeInterval) {
		response, err := httpClient.Get(r.config.getScheme() + address + "/metrics")
		if err != nil {
			continue
		}
		cpuSeconds, residentBytes := parseProcessMetrics(response.Body)
		_ = response.Body.Close()
		if cpuSeconds == 0 {
			continue
		}
		if firstTime.IsZero() {
			firstTime = time.Now()
		} else {
			total += max(cpuSeconds-previous, 0)
			usage.Cores = total / time.Since(firstTime).Seconds()
		}
		previous, usage.MaxResidentBytes = cpuSeconds, max(usage.MaxResidentBytes, residentBytes)
	}
	return usage
}

// parseProcessMetrics returns 0 for a metric that is missing or out of range.
func parseProcessMetrics(exposition io.Reader) (cpuSeconds, residentBytes float64) {
	for scanner := bufio.NewScanner(exposition); scanner.Scan(); {
		name, text, _ := strings.Cut(scanner.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil && value >= 0 && value < 1e18 {
			switch name {
			case "process_cpu_seconds_total":
				cpuSeconds = value
			case "process_resident_memory_bytes":
				residentBytes = value
			}
		}
	}
	return cpuSeconds, residentBytes
}

// compactPeriodically keeps between one and two intervals of history.
func (r *run) compactPeriodically(ctx context.Context) {
	var compacted int64
	for revision := r.checker.revision.Load(); sleepFor(ctx, r.config.CompactInterval); revision = r.checker.revision.Load() {
		if revision <= compacted {
			continue
		}
		compacted = revision
		step := operation{client: r.clients[0]}.startStep(classCompact)
		request := &pb.CompactionRequest{Revision: revision}
		step.recordResult(step.client.invokeWrite(context.WithoutCancel(ctx), pb.KV_Compact_FullMethodName, request, &pb.CompactionResponse{}))
	}
}

// checkHashes compares HashKV at one revision across the endpoints that
// answer, and describes the outcome. A hash depends on the compacted revision,
// so it tries again if a compaction separates the endpoints.
func (r *run) checkHashes(ctx context.Context) (outcome string) {
	for range hashAttemptCount {
		// A scenario may have recorded no revision, and at 0 each endpoint would hash its own newest.
		var newest pb.RangeResponse
		if err := r.invokeControl(ctx, 0, r.config.RequestTimeout, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("health")}, &newest); err != nil {
			return fmt.Sprintf("not compared (%s)", classifyError(err))
		}
		revision := newest.Header.Revision
		responses := make([]*pb.HashKVResponse, len(r.endpoints))
		failures := make([]error, len(r.endpoints))
		var group sync.WaitGroup
		for index, e := range r.endpoints {
			group.Go(func() { responses[index], failures[index] = e.readHash(ctx, revision, r.config.RequestTimeout) })
		}
		group.Wait()

		var reference *pb.HashKVResponse
		equalCount, exclusions, isComparable := 0, "", true
		for index, response := range responses {
			if reference == nil {
				reference = response
			}
			switch address := r.endpoints[index].address; {
			case failures[index] != nil:
				exclusions += fmt.Sprintf("; %s not compared (%s)", address, classifyError(failures[index]))
			case response.CompactRevision != reference.CompactRevision:
				exclusions += fmt.Sprintf("; %s not compared (another compacted revision)", address)
				isComparable = false
			case response.Hash != reference.Hash:
				r.checker.reportViolation(violationHashMismatch, "endpoint %s has hash %08x at revision %d, another has %08x", address, response.Hash, revision, reference.Hash)
			default:
				equalCount++
			}
		}
		outcome = fmt.Sprintf("equal on %d of %d endpoints at revision %d%s", equalCount, len(r.endpoints), revision, exclusions)
		if isComparable {
			break
		}
	}
	return outcome
}

func (e *endpoint) readHash(ctx context.Context, revision int64, readTimeout time.Duration) (*pb.HashKVResponse, error) {
	// A linearizable read makes the member apply revision first.
	if err := e.probe(ctx, readTimeout); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, hashTimeout)
	defer cancel()
	return pb.NewMaintenanceClient(e.control).HashKV(ctx, &pb.HashKVRequest{Revision: revision})
}
