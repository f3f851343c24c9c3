package main

import (
	"context"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// listExtremeValues returns nil for a flag that is not numeric.
func listExtremeValues(flag *pflag.Flag) []string {
	switch kind := flag.Value.Type(); {
	case kind == "duration":
		return []string{"-1s", "1ns", "2562047h"}
	case strings.HasPrefix(kind, "float"):
		return []string{"-1", "NaN", "Inf"}
	case kind == "size" || strings.HasPrefix(kind, "int") || strings.HasPrefix(kind, "uint"):
		return []string{"-1", "2147483647", "9999999999", "9223372036854775807"}
	}
	return nil
}

func TestNumericFlagsOfServicesWorkOrAreRefusedByName(t *testing.T) {
	t.Parallel()
	for _, commandName := range []string{"serve", "proxy"} {
		command, _, err := newRootCommand().Find([]string{commandName})
		require.NoError(t, err)
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if listExtremeValues(flag) == nil {
				return
			}
			t.Run(commandName+"/"+flag.Name, func(t *testing.T) {
				t.Parallel()
				c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
				arguments := []string{"proxy", "--endpoints", c.Endpoints()[0]}
				if commandName == "serve" {
					arguments = []string{"serve", "--store", devcluster.StoreURL, "--s3-endpoint", c.Store.Endpoint, "--data-dir", "data", "--memory-mib", "1024"}
				}
				for _, value := range listExtremeValues(flag) {
					checkFlagValue(t, arguments, "--"+flag.Name, value)
				}
			})
		})
	}
}

func TestNumericFlagsOfToolsWorkOrAreRefusedByName(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	store, members := devcluster.ListStoreFlags(c.StoreURL(), c.Store.Endpoint), []string{"--endpoints", c.Endpoints()[0]}
	// These values are valid, and ask for work that takes hours.
	longRuns := []string{"top --count=2147483647", "top --count=9999999999", "top --count=9223372036854775807", "bench preload --keys=2147483647"}
	for commandLine, arguments := range map[string][]string{
		"history key": members, "locks": members, "watchers": members, "revert key --revision 1": members, "status": store, "log": store,
		"top --count 1 --interval 100ms": members, "check-store --rounds 10": store, "bench preload --keys 16": members,
	} {
		command, _, err := newRootCommand().Find(strings.Fields(commandLine))
		require.NoError(t, err)
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			for _, value := range listExtremeValues(flag) {
				argument := "--" + flag.Name + "=" + value
				// Nothing answers within 1 ns, which the error of the connection says.
				if value == "1ns" || slices.Contains(longRuns, strings.TrimPrefix(command.CommandPath(), "tailrace ")+" "+argument) {
					continue
				}
				output, err := testcluster.NewCommand(t, time.Minute, slices.Concat(strings.Fields(commandLine), arguments, []string{argument})...).CombinedOutput()
				if err != nil {
					assert.EqualError(t, err, "exit status 1", "%s %s: %s", commandLine, argument, output)
					assert.Regexp(t, flag.Name+"|future revision|outside the retained log", string(output), "%s %s", commandLine, argument)
				}
			}
		})
	}
}

func checkFlagValue(t *testing.T, arguments []string, flagName, value string) {
	url := "http://" + teststore.ReserveAddress(t)
	service := testcluster.NewCommand(t, time.Minute, slices.Concat(arguments, []string{"--listen-client-urls", url, flagName + "=" + value})...)
	output := testassert.RequireOK(os.CreateTemp(t.TempDir(), ""))(t)
	defer output.Close()
	service.Stderr = output
	require.NoError(t, service.Start())
	runCtx, markExited := context.WithCancel(t.Context())
	var exitErr error
	go func() {
		defer markExited()
		exitErr = service.Wait()
	}()
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{url}})
	hasServed := false
	for !hasServed && runCtx.Err() == nil {
		client.ActiveConnection().ResetConnectBackoff()
		ctx, cancel := context.WithTimeout(runCtx, time.Second)
		if lease, err := client.Grant(ctx, 60); err == nil {
			_, err = client.Put(ctx, "key", value, clientv3.WithLease(lease.ID))
			hasServed = err == nil && (<-client.Watch(runCtx, "key", clientv3.WithRev(1))).Events != nil
		}
		cancel()
	}
	_ = service.Process.Signal(syscall.SIGTERM) // It may have exited.
	<-runCtx.Done()
	text := string(testassert.RequireOK(os.ReadFile(output.Name()))(t))
	if hasServed {
		require.NoError(t, exitErr, "%s=%s: %s", flagName, value, text)
	} else {
		require.EqualError(t, exitErr, "exit status 1", "%s=%s: %s", flagName, value, text)
		require.Contains(t, text, flagName, "value %s", value)
	}
}
