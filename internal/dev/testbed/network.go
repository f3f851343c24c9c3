//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// The measured member is alone in its network namespace. Every other process
// shares that of the test bed, and one veth pair joins the two.
const (
	memberHost = "10.231.0.1"
	outerHost  = "10.231.0.2"

	storePort   = 9000
	clientPort  = 2379
	metricsPort = 2381
	// The log-only members add their index to these.
	peerPort    = 2400
	controlPort = 2500

	// namespaceVariable is set in the process that has entered the namespaces.
	namespaceVariable = "TESTBED_IN_NAMESPACES"
)

// enterNamespaces starts this program again in network and mount namespaces
// of its own. They have no name, so the kernel removes their links and mounts
// with the last process, however the test bed ends.
func enterNamespaces() error {
	if os.Getenv(namespaceVariable) != "" {
		return nil
	}
	if os.Geteuid() != 0 {
		return fmt.Errorf("network namespaces need root, but the user ID is %d", os.Geteuid())
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	// No HTTP proxy is reachable from there, and a TAILRACE_ variable would silently change the measurement.
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(strings.ToUpper(entry), "=")
		return name == "HTTP_PROXY" || name == "HTTPS_PROXY" || strings.HasPrefix(name, "TAILRACE_")
	})
	return syscall.Exec(unshare, slices.Concat([]string{unshare, "--net", "--mount", self}, os.Args[1:]), append(environment, namespaceVariable+"=1"))
}

// createNamespace returns the ID of a process in a new network namespace.
func (b *bed) createNamespace(ctx context.Context) (pid string, err error) {
	holder, err := b.startProcess("namespace", "", "unshare", "--net", "sleep", "infinity")
	if err != nil {
		return "", err
	}
	pid = strconv.Itoa(holder.PID())
	return pid, b.waitUntil(ctx, "the member's network namespace exists", time.Minute, func() bool {
		own, _ := os.Readlink("/proc/self/ns/net")
		other, err := os.Readlink("/proc/" + pid + "/ns/net")
		return err == nil && other != own
	})
}

// createNetwork returns the command prefix that runs a program in the member's namespace.
func (b *bed) createNetwork(ctx context.Context) (prefix []string, err error) {
	pid, err := b.createNamespace(ctx)
	if err != nil {
		return nil, err
	}
	enter := "nsenter --net --target " + pid
	if err := runProgram(ctx, strings.Fields("ip link add veth0 mtu 1500 type veth peer name veth0 mtu 1500 netns "+pid)...); err != nil {
		return nil, err
	}
	// The kernel deletes the pair with the member's namespace, but too late for the next bed.
	b.addCleanup(func() error { return runProgram(context.Background(), "ip", "link", "delete", "veth0") })
	for host, prefix := range map[string]string{memberHost: enter, outerHost: ""} {
		for _, arguments := range []string{"address add " + host + "/24 dev veth0", "link set veth0 up", "link set lo up"} {
			if err := runProgram(ctx, strings.Fields(prefix+" ip "+arguments)...); err != nil {
				return nil, err
			}
		}
	}
	return strings.Fields(enter), nil
}

func formatAddress(host string, port int) string { return host + ":" + strconv.Itoa(port) }
