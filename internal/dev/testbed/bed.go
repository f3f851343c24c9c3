//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
)

const (
	startTimeout = 20 * time.Minute
	pollInterval = 50 * time.Millisecond
)

var (
	storeEndpoint = "http://" + formatAddress(outerHost, storePort)
	memberName    = devcluster.FormatMemberName(0)
	metricsURL    = "http://" + formatAddress(memberHost, metricsPort)
)

// bed is one cluster: a store, the measured member and the log-only members.
type bed struct {
	options
	executable string
	// directory is deleted with the bed.
	directory string

	// isStoreReused is set if --store-dir had the cluster of an earlier run.
	isStoreReused bool

	store, member *devcluster.Process
	logOnly       []*devcluster.Process
	// servers maps the name of each process that must keep running to it.
	servers map[string]*devcluster.Process
	// clientURL and clientFlags connect to the measured member.
	clientURL   string
	clientFlags []string
	// loginFlags is set once authentication is enabled.
	loginFlags []string
	httpClient http.Client
	// limitPrefix and networkPrefix run a program under the member's caps and in its namespace.
	limitPrefix, networkPrefix []string
	cleanups                   []func() error
}

// run builds the bed, reports the result of each scale and each fault, and removes the bed.
func (b *bed) run(ctx context.Context, report func(result) error, reportRecovery func(recoveryResult) error) (err error) {
	defer func() { err = errors.Join(err, b.runCleanups()) }()
	b.servers = map[string]*devcluster.Process{}
	injectFaults := func(ctx context.Context, isAfterPreload bool) error {
		for _, fault := range b.faults {
			if (fault == faultWipeAfterPreload) != isAfterPreload {
				continue
			}
			r, err := b.measureRecovery(ctx, fault)
			if err == nil {
				err = reportRecovery(r)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for _, step := range []func(context.Context) error{
		b.createDirectories, b.startCluster, b.preloadData, func(ctx context.Context) error { return injectFaults(ctx, true) },
		b.applyLimits, b.enableAuthentication, b.warmHeap,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	if b.readsSteps {
		return b.runSteps(ctx, os.Stdin, report)
	}
	for index, scale := range b.scales {
		for entryIndex, noisyEntry := range b.noisyEntries {
			r, err := b.measureScale(ctx, fmt.Sprintf("%d-%gx", index*len(b.noisyEntries)+entryIndex, scale), scale, noisyEntry)
			if err == nil {
				err = report(r)
			}
			if err != nil {
				return err
			}
		}
	}
	return injectFaults(ctx, false)
}

func (b *bed) addCleanup(cleanUp func() error) { b.cleanups = append(b.cleanups, cleanUp) }

func (b *bed) runCleanups() (err error) {
	for _, cleanUp := range slices.Backward(b.cleanups) {
		err = errors.Join(err, cleanUp())
	}
	return err
}

func (b *bed) getStoreDirectory() string { return filepath.Join(b.directory, "store") }

func (b *bed) getObjectDirectory() string { return filepath.Join(b.getStoreDirectory(), "objects") }

func (b *bed) getMemberDirectory() string { return filepath.Join(b.directory, memberName) }

func (b *bed) getLogPath(name string) string { return filepath.Join(b.outputDirectory, name+".log") }

// createDirectories keeps the store's objects in memory, so that the member has the disk to itself.
func (b *bed) createDirectories(context.Context) error {
	b.addCleanup(func() error { return os.RemoveAll(b.directory) })
	if err := errors.Join(os.MkdirAll(b.getStoreDirectory(), 0o700), os.MkdirAll(filepath.Dir(b.outputDirectory), 0o755)); err != nil {
		return err
	}
	if err := os.Mkdir(b.outputDirectory, 0o755); err != nil {
		return fmt.Errorf("--output-dir must not hold an earlier run: %w", err)
	}
	if err := b.mountDirectory("tmpfs", b.getStoreDirectory(), 0); err != nil || b.storeDirectory == "" {
		return err
	}
	return b.mountDirectory(b.storeDirectory, b.getObjectDirectory(), unix.MS_BIND)
}

func (b *bed) mountDirectory(source, target string, flags uintptr) error {
	if err := errors.Join(os.MkdirAll(target, 0o700), unix.Mount(source, target, "tmpfs", flags, "size=75%")); err != nil {
		return fmt.Errorf("mount %s for the store: %w", source, err)
	}
	b.addCleanup(func() error { return unix.Unmount(target, 0) })
	return nil
}

// startProcess runs a command until it ends or the bed is removed. readyURL may be empty.
func (b *bed) startProcess(name, readyURL string, command ...string) (*devcluster.Process, error) {
	process, err := devcluster.StartProcess(devcluster.ProcessSpec{
		Name: name, Executable: command[0], Arguments: command[1:], AccessKey: name, LogPath: b.getLogPath(name), ReadyURL: readyURL,
	})
	if err == nil {
		b.addCleanup(func() error { process.Kill(); return nil })
	}
	return process, err
}

// startServer returns once readyURL answers.
func (b *bed) startServer(ctx context.Context, name, readyURL string, command ...string) (*devcluster.Process, error) {
	process, err := b.startProcess(name, readyURL, command...)
	if err != nil {
		return nil, err
	}
	b.servers[name] = process
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return process, process.WaitReady(ctx)
}

func hasExited(process *devcluster.Process) bool {
	select {
	case <-process.Exited():
		return true
	default:
		return false
	}
}

func (b *bed) describeExit(name string, process *devcluster.Process) error {
	return fmt.Errorf("%s ended (%v); its last lines:\n%s", name, process.Wait(), devcluster.ReadLogTail(b.getLogPath(name))) //nolint:errorlint // The result of Wait may be nil.
}

// waitUntil polls isMet. It fails at once if a server ends.
func (b *bed) waitUntil(ctx context.Context, description string, timeout time.Duration, isMet func() bool) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		if err := ctx.Err(); err != nil {
			return err
		}
		for name, process := range b.servers {
			if hasExited(process) {
				return b.describeExit(name, process)
			}
		}
		if isMet() {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v of waiting until %s", timeout, description)
		}
	}
}

// waitForExit fails unless the process ends with status 0 within timeout.
func (b *bed) waitForExit(ctx context.Context, name string, process *devcluster.Process, timeout time.Duration) error {
	if err := b.waitUntil(ctx, name+" ends", timeout, func() bool { return hasExited(process) }); err != nil || process.Wait() == nil {
		return err
	}
	return b.describeExit(name, process)
}

func pinCommand(cores coreList, command ...string) []string {
	return append([]string{"taskset", "--cpu-list", string(cores)}, command...)
}

func (b *bed) startCluster(ctx context.Context) (err error) {
	if b.limitPrefix, err = b.createLimits(); err != nil {
		return err
	}
	if b.networkPrefix, err = b.createNetwork(ctx); err != nil {
		return err
	}
	b.store, err = b.startServer(ctx, "store", storeEndpoint+"/_control/stats", pinCommand(b.storeCores,
		b.tool, "store", "--data-dir", b.getObjectDirectory(), "--listen", formatAddress(outerHost, storePort), "--allow-insecure",
		"--latency", b.storeLatency, "--latency-placement", b.latencyPlacement, "--unknown-rate", fmt.Sprint(b.unknownRate))...)
	if err != nil {
		return err
	}
	if err := b.initializeStore(ctx); err != nil {
		return err
	}
	if err := b.startLogOnlyMembers(ctx); err != nil {
		return err
	}
	if b.preloadCores == "" {
		err = b.startMember(ctx, b.limitPrefix, b.memberCores)
	} else {
		err = b.startMember(ctx, nil, b.preloadCores)
	}
	if err != nil {
		return err
	}
	return b.waitForLinks(ctx)
}

// applyLimits starts a member that has preloaded on --preload-cores again, on its own cores and under its caps.
func (b *bed) applyLimits(ctx context.Context) error {
	if b.preloadCores == "" {
		return nil
	}
	delete(b.servers, memberName)
	// The cached pages would not count toward the member's memory.
	if err := errors.Join(b.member.Stop(startTimeout), evictFiles(b.getMemberDirectory())); err != nil {
		return err
	}
	if err := b.startMember(ctx, b.limitPrefix, b.memberCores); err != nil {
		return err
	}
	return b.waitForLinks(ctx)
}

func (b *bed) waitForLinks(ctx context.Context) error {
	return b.waitUntil(ctx, "the member has linked with every log-only member", startTimeout, func() bool {
		metrics, err := b.readMetrics(ctx)
		return err == nil && metrics[groupSizeMetric] == memberCount
	})
}

// initializeStore uses the measured binary, which may not know a later release's formats.
func (b *bed) initializeStore(ctx context.Context) error {
	store, err := devcluster.OpenStore(ctx, storeEndpoint, devcluster.StoreURL, "init")
	if err != nil {
		return err
	}
	if _, err := cluster.Load(ctx, store); !errors.Is(err, cluster.ErrNotInitialized) {
		b.isStoreReused = true
		return err
	}
	command := []string{b.executable, "init", "--store", devcluster.StoreURL, "--s3-endpoint", storeEndpoint}
	if b.featureVersion != 0 {
		command = append(command, "--feature-version", strconv.Itoa(b.featureVersion))
	}
	process, err := b.startProcess("init", "", append(command, strings.Fields(b.initFlags)...)...)
	if err != nil {
		return err
	}
	return b.waitForExit(ctx, "init", process, startTimeout)
}

func formatControlURL(index int) string {
	return "http://" + formatAddress(outerHost, controlPort+index)
}

func (b *bed) startLogOnlyMembers(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	for index := 1; index < memberCount; index++ {
		name := devcluster.FormatMemberName(index)
		spec, err := json.Marshal(logOnlySpec{
			Index: index, PutBudget: b.putBudget, UsesAuthentication: b.usesAuthentication, Load: b.load, StoreEndpoint: storeEndpoint, DataDirectory: filepath.Join(b.directory, name),
			PeerURL: "https://" + formatAddress(outerHost, peerPort+index), ControlAddress: formatAddress(outerHost, controlPort+index),
		})
		if err != nil {
			return err
		}
		// With a thread for each of the shared cores, they would spend them on looking for work.
		process, err := b.startProcess(name, "", pinCommand(b.logOnlyCores, "env", "GOMAXPROCS=3", self, logOnlyCommand, string(spec))...)
		if err != nil {
			return err
		}
		b.logOnly, b.servers[name] = append(b.logOnly, process), process
	}
	return b.waitUntil(ctx, "the log-only members run", startTimeout, func() bool { return b.setLogOnlyScale(ctx, 0) == nil })
}

func (b *bed) startMember(ctx context.Context, limitPrefix []string, cores coreList) (err error) {
	flags := []string{
		"--listen-peer-urls", "https://" + formatAddress(memberHost, peerPort), "--listen-metrics-urls", metricsURL,
		"--allow-insecure", "--enable-pprof", "--put-budget", strconv.Itoa(b.putBudget),
	}
	address, transport := formatAddress(memberHost, clientPort), &http.Transport{DisableKeepAlives: true}
	b.clientURL, b.clientFlags, b.httpClient.Transport = "http://"+address, []string{"--endpoints", address}, transport
	if b.usesTLS {
		certificatePath, keyPath := filepath.Join(b.directory, "certificate.pem"), filepath.Join(b.directory, "key.pem")
		authorities, err := writeCertificate(certificatePath, keyPath)
		if err != nil {
			return err
		}
		flags = append(flags, "--cert-file", certificatePath, "--key-file", keyPath)
		b.clientURL, b.clientFlags, transport.TLSClientConfig = "https://"+address, append(b.clientFlags, "--cacert", certificatePath), &tls.Config{RootCAs: authorities}
	}
	serve := pinCommand(cores, b.executable, "serve", "--store", devcluster.StoreURL, "--s3-endpoint", storeEndpoint,
		"--data-dir", b.getMemberDirectory(), "--name", memberName, "--zone", devcluster.FormatZone(0), "--listen-client-urls", b.clientURL)
	b.member, err = b.startServer(ctx, memberName, metricsURL+"/readyz", slices.Concat(limitPrefix, b.networkPrefix, serve, flags, strings.Fields(b.memberFlags))...)
	return err
}
