//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
)

// Each member has a network namespace with one link to each subnet. outerHost is in cappedSubnet.
const (
	cappedSubnet    = 0
	uncappedSubnet  = 1
	firstMemberHost = 10
	maxClusterSize  = 200

	defaultBufferTime = 20 * time.Millisecond
)

func formatMemberHost(subnet, index int) string {
	return fmt.Sprintf("10.231.%d.%d", subnet, firstMemberHost+index)
}

// cappedBed is a cluster of whole members on capped links.
type cappedBed struct {
	bed
	congestionOptions
	// networkPrefixes has, for each member, the command that runs a program in its namespace.
	networkPrefixes []string
	fleet           *fleet
	// sustainedRate is the result of the trigger ramp, in bytes per second.
	sustainedRate float64
	// processorCount is the GOMAXPROCS of each member, or 0 for 2.
	processorCount int
	// keepsDataOnDisk is for members whose data does not fit in the store's tmpfs.
	keepsDataOnDisk bool
}

func runCommandLines(ctx context.Context, lines ...string) error {
	for _, line := range lines {
		if err := runProgram(ctx, strings.Fields(line)...); err != nil {
			return err
		}
	}
	return nil
}

// addDevice creates a network device that is deleted with the bed.
func (b *cappedBed) addDevice(ctx context.Context, name, arguments string) error {
	err := runCommandLines(ctx, "ip link add name "+name+" up mtu 9000 "+arguments)
	if err == nil {
		b.addCleanup(func() error { return runProgram(context.Background(), "ip", "link", "delete", name) })
	}
	return err
}

func (b *cappedBed) createCappedNetwork(ctx context.Context) error {
	subnets, lines := []int{cappedSubnet, uncappedSubnet}, []string{"ip link set lo up"}
	// The default congestion control differs between hosts.
	addAddress := func(prefix, device, host string, subnet int) {
		lines = append(lines, fmt.Sprintf("%s ip address add %s/24 dev %s", prefix, host, device), fmt.Sprintf("%s ip link set %s up", prefix, device),
			fmt.Sprintf("%s ip route replace 10.231.%d.0/24 dev %s congctl cubic", prefix, subnet, device))
	}
	for _, subnet := range subnets {
		if err := b.addDevice(ctx, fmt.Sprint("bridge", subnet), "type bridge"); err != nil {
			return err
		}
		addAddress("", fmt.Sprint("bridge", subnet), fmt.Sprintf("10.231.%d.2", subnet), subnet)
	}
	for index := range b.clusterSize {
		pid, err := b.createNamespace(ctx)
		if err != nil {
			return err
		}
		b.networkPrefixes = append(b.networkPrefixes, "nsenter --net --target "+pid)
		for _, subnet := range subnets {
			arguments := fmt.Sprintf("master bridge%d type veth peer name eth%[1]d mtu 9000 netns %s", subnet, pid)
			if err := b.addDevice(ctx, fmt.Sprintf("veth%dx%d", subnet, index), arguments); err != nil {
				return err
			}
			addAddress(b.networkPrefixes[index], fmt.Sprint("eth", subnet), formatMemberHost(subnet, index), subnet)
		}
	}
	if err := runCommandLines(ctx, lines...); err != nil {
		return err
	}
	return b.capLinks(ctx, b.linkMbps)
}

func (b *cappedBed) formatDiscipline(mbps float64) string {
	return fmt.Sprintf("root tbf rate %fmbit burst 256k latency %dus", mbps, cmp.Or(b.bufferTime, defaultBufferTime).Microseconds())
}

func (b *cappedBed) capLinks(ctx context.Context, mbps float64) error {
	var lines []string
	for index := range b.networkPrefixes {
		lines = append(lines, fmt.Sprintf("tc qdisc replace dev veth%dx%d %s", cappedSubnet, index, b.formatDiscipline(mbps)))
	}
	return errors.Join(runCommandLines(ctx, lines...), b.capUplinks(ctx, b.clusterSize, mbps))
}

// capUplinks limits what the first memberCount members send.
func (b *cappedBed) capUplinks(ctx context.Context, memberCount int, mbps float64) error {
	var lines []string
	for _, prefix := range b.networkPrefixes[:memberCount] {
		lines = append(lines, fmt.Sprintf("%s tc qdisc replace dev eth%d %s", prefix, cappedSubnet, b.formatDiscipline(mbps)))
	}
	return runCommandLines(ctx, lines...)
}

func (b *cappedBed) startStore(ctx context.Context) (err error) {
	b.servers = map[string]*devcluster.Process{}
	b.store, err = b.startServer(ctx, "store", storeEndpoint+"/_control/stats", "env", fmt.Sprint("GOMAXPROCS=", 2*cmp.Or(b.processorCount, 2)),
		b.tool, "store", "--data-dir", b.getObjectDirectory(), "--listen", formatAddress(outerHost, storePort), "--allow-insecure")
	if err != nil {
		return err
	}
	return b.setStoreFaults(ctx, devstore.Faults{})
}

// setStoreFaults adds faults to those of the reference load's store.
func (b *cappedBed) setStoreFaults(ctx context.Context, faults devstore.Faults) (err error) {
	faults.UnknownRate, faults.Placement = 0.001, devstore.PlacementBefore
	if faults.Latency, err = latency.Parse("uniform:20ms-80ms"); err != nil {
		return err
	}
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, storeEndpoint+"/_control/faults", bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := b.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the store answers the faults %s with %s", body, response.Status)
	}
	return nil
}

// getDataDirectory is on the store's tmpfs by default, so that the shared disk is no bottleneck.
func (b *cappedBed) getDataDirectory(index int) string {
	if b.keepsDataOnDisk {
		return filepath.Join(b.directory, devcluster.FormatMemberName(index))
	}
	return filepath.Join(b.getStoreDirectory(), devcluster.FormatMemberName(index))
}

func (b *cappedBed) startMembers(ctx context.Context) error {
	var readyURLs []string
	for index, prefix := range b.networkPrefixes {
		name := devcluster.FormatMemberName(index)
		// With the default period, a new member would expire no lease within a run. Older releases ignore the variable.
		process, err := b.startProcess(name, "", slices.Concat(strings.Fields(prefix), []string{
			"env", fmt.Sprint("GOMAXPROCS=", cmp.Or(b.processorCount, 2)), "TAILRACE_LEASE_RECONNECT_PERIOD=20s", b.executable, "serve", "--store", devcluster.StoreURL, "--s3-endpoint", storeEndpoint,
			"--data-dir", b.getDataDirectory(index), "--name", name, "--zone", devcluster.FormatZone(index), "--allow-insecure", "--memory-mib", "1024",
			"--listen-client-urls", b.formatClientURL(index), "--listen-peer-urls", "https://" + formatAddress(formatMemberHost(cappedSubnet, index), peerPort),
		}, strings.Fields(b.memberFlags))...)
		if err != nil {
			return err
		}
		b.servers[name], readyURLs = process, append(readyURLs, b.formatClientURL(index)+"/readyz")
	}
	return b.waitUntil(ctx, "each member has been ready", drainTimeout, func() bool {
		readyURLs = slices.DeleteFunc(readyURLs, func(url string) bool { return devcluster.IsReady(ctx, url) })
		return len(readyURLs) == 0
	})
}

func (b *cappedBed) killMembers() {
	for index := range b.clusterSize {
		name := devcluster.FormatMemberName(index)
		b.servers[name].Kill()
		delete(b.servers, name)
	}
}

func (b *cappedBed) formatClientURL(index int) string {
	subnet := uncappedSubnet
	if b.capsClients {
		subnet = cappedSubnet
	}
	return "http://" + formatAddress(formatMemberHost(subnet, index), clientPort)
}

// listClientURLs returns the URLs of up to count members, from firstIndex on.
func (b *cappedBed) listClientURLs(firstIndex, count int) (urls []string) {
	for offset := range min(count, b.clusterSize) {
		urls = append(urls, b.formatClientURL((firstIndex+offset)%b.clusterSize))
	}
	return urls
}
