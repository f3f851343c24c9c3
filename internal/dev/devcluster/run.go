package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	maxMemberCount = 64
	storeName      = "store"
	// RecoveryWindow is short, because the store is on the local disk.
	RecoveryWindow = 15 * time.Minute
)

// Options configures Run.
type Options struct {
	Executable  string
	Directory   string
	MemberCount int
	// ClientPort is that of member 0; member i listens on ClientPort+i.
	ClientPort int
	// StorePort is chosen at random if it is 0.
	StorePort  int
	StoreFlags []string
	ServeFlags []string
	// Settings and LogStoreCount apply if Directory holds no cluster yet.
	Settings      command.Settings
	LogStoreCount int
	// Output receives the table of processes once all members serve.
	Output io.Writer
}

func (o Options) validate() error {
	if o.MemberCount < 1 || o.MemberCount > maxMemberCount {
		return fmt.Errorf("--members must be from 1 to %d, not %d", maxMemberCount, o.MemberCount)
	}
	if o.LogStoreCount < 0 || o.LogStoreCount > len(LogBuckets) {
		return fmt.Errorf("--log-stores must be from 0 to %d, not %d", len(LogBuckets), o.LogStoreCount)
	}
	if lastFirstPort := math.MaxUint16 - o.MemberCount + 1; o.ClientPort < 1 || o.ClientPort > lastFirstPort {
		return fmt.Errorf("--client-port must be from 1 to %d, not %d", lastFirstPort, o.ClientPort)
	}
	// Another server on a port would pass the readiness check in a member's stead.
	for index := range o.MemberCount {
		if err := checkAddressIsFree(o.getClientAddress(index)); err != nil {
			return fmt.Errorf("%w (choose another --client-port)", err)
		}
	}
	if err := checkAddressIsFree(formatLoopbackAddress(o.StorePort)); err != nil {
		return fmt.Errorf("%w (choose another --store-port)", err)
	}
	return nil
}

func (o Options) getClientAddress(index int) string {
	return formatLoopbackAddress(o.ClientPort + index)
}

// Run runs a store and its members until ctx ends, and restarts any that dies.
func Run(ctx context.Context, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(options.Directory, "LOCK"))
	if err != nil {
		return fmt.Errorf("lock %s (is another `tailrace dev` using it?): %w", options.Directory, err)
	}
	defer lock.Close()

	storeAddress := formatLoopbackAddress(options.StorePort)
	if options.StorePort == 0 {
		var reservation io.Closer
		if storeAddress, reservation, err = ReserveAddress(); err != nil {
			return err
		}
		defer reservation.Close()
	}
	layout := Layout{Executable: options.Executable, Directory: options.Directory, StoreEndpoint: "http://" + storeAddress}

	// Members stop first, because a clean stop writes to the store.
	storeSupervisor, memberSupervisor := newSupervisor(layout), newSupervisor(layout)
	defer storeSupervisor.stopProcesses()
	defer memberSupervisor.stopProcesses()

	fmt.Fprintf(options.Output, "Starting a store and %d members; logs are in %s\n", options.MemberCount, filepath.Dir(layout.GetLogPath(storeName)))
	store, err := startStore(ctx, storeSupervisor, storeAddress, options)
	var members []*Process
	if err == nil {
		members, err = startMembers(ctx, memberSupervisor, options)
	}
	if err == nil {
		err = printProcesses(options, layout, store, members)
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func startStore(ctx context.Context, supervisor *supervisor, address string, options Options) (*Process, error) {
	layout := supervisor.layout
	process, err := supervisor.superviseProcess(ProcessSpec{
		Name:       storeName,
		Executable: layout.Executable,
		Arguments:  append([]string{"store", "--data-dir", layout.GetDataDirectory(storeName), "--listen", address, "--bucket", Bucket}, options.StoreFlags...),
		LogPath:    layout.GetLogPath(storeName),
		ReadyURL:   layout.StoreEndpoint + devstore.StatsPath,
	})
	if err != nil {
		return nil, err
	}
	if err := process.WaitReady(ctx); err != nil {
		return nil, err
	}
	if err := InitializeStore(ctx, layout.StoreEndpoint, StoreURL, cluster.DefaultSegmentSize, options.Settings, LogBuckets[:options.LogStoreCount]...); !errors.Is(err, cluster.ErrAlreadyInitialized) {
		return process, err
	}
	defaults := command.DefaultSettings()
	if defaults.RecoveryWindow = RecoveryWindow; options.Settings != defaults {
		fmt.Fprintf(options.Output, "%s already holds a cluster, which keeps its settings; `tailrace settings` changes them\n", options.Directory)
	}
	return process, nil
}

func startMembers(ctx context.Context, supervisor *supervisor, options Options) ([]*Process, error) {
	members := make([]*Process, options.MemberCount)
	group, ctx := errgroup.WithContext(ctx)
	for index := range members {
		group.Go(func() (err error) {
			spec := supervisor.layout.NewMemberSpec(index, options.getClientAddress(index), options.ServeFlags)
			if members[index], err = supervisor.superviseProcess(spec); err != nil {
				return err
			}
			return members[index].WaitReady(ctx)
		})
	}
	return members, group.Wait()
}

func printProcesses(options Options, layout Layout, store *Process, members []*Process) error {
	table := tabwriter.NewWriter(options.Output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nNAME\tZONE\tENDPOINT\tPID\tDATA DIRECTORY\n")
	fmt.Fprintf(table, "%s\t-\t%s\t%d\t%s\n", storeName, layout.StoreEndpoint, store.PID(), layout.GetDataDirectory(storeName))
	var addresses []string
	for index, member := range members {
		name, address := member.spec.Name, options.getClientAddress(index)
		fmt.Fprintf(table, "%s\t%s\thttp://%s\t%d\t%s\n", name, FormatZone(index), address, member.PID(), layout.GetDataDirectory(name))
		addresses = append(addresses, address)
	}
	// The store checks no credentials, but the AWS SDK sends no request without them.
	fmt.Fprintf(table, "\nStatus:    AWS_ACCESS_KEY_ID=any AWS_SECRET_ACCESS_KEY=any tailrace status --store %s --s3-endpoint %s\n",
		StoreURL, layout.StoreEndpoint)
	fmt.Fprintf(table, "Console:   http://%s/ui\n", addresses[0])
	fmt.Fprintf(table, "Endpoints: %s\nThe cluster is ready. Press Ctrl-C to stop it.\n", strings.Join(addresses, ","))
	return table.Flush()
}
