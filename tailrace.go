// Package tailrace runs members of a Tailrace cluster inside a Go program.
//
// A member serves the etcd v3 API on its client URLs, so the program talks to it
// with etcd's client. [Start] runs a member in the background, [Run] runs one in the
// foreground, and [StartTestCluster] starts a temporary cluster for a test.
//
// Nothing here changes process-wide state, except for the optional [TuneRuntime].
package tailrace

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/base/release"
	"github.com/nilvane/tailrace/internal/member"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
)

// Version returns the release, as `tailrace version` and `tailrace status` show it.
func Version() string { return release.Version }

// Run runs a member until ctx ends, then stops it gracefully and returns nil.
// It returns an error if the member cannot start, or has to stop by itself.
func Run(ctx context.Context, config Config) error {
	// The member takes a deadline for a failure of the request that it ends, so it gets only a cancellation.
	runCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if err := runMember(runCtx, config, nil); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func runMember(ctx context.Context, config Config, onServing func(clientURLs []string)) error {
	logger := config.getLogger()
	store, err := config.Store.open(ctx, logger)
	if err != nil {
		return err
	}
	defer store.CloseConnections()
	if config.DataDirectory != "" { // member.Run refuses an empty one.
		releaseDirectory, err := reserveDirectory(config.DataDirectory)
		if err != nil {
			return fmt.Errorf("--data-dir: %w", err)
		}
		defer releaseDirectory()
	}
	memberConfig := config.buildMemberConfig()
	memberConfig.OnServing = onServing
	openTarget := func(ctx context.Context, storeURL string) (objectstore.Backend, error) {
		return backends.OpenLogStore(ctx, storeURL, config.Store.buildOptions(logger))
	}
	return member.Run(ctx, memberConfig, store, openTarget, logger)
}

// Member is a member that runs in the background. Its methods are safe for concurrent use.
type Member struct {
	clientURLs []string
	cancel     context.CancelFunc
	done       chan struct{}
	// err is set before done is closed.
	err error
}

// Start starts a member and waits until it has caught up with the log and serves clients.
// That includes a restore if the data directory is empty, and any outage of the store.
// ctx limits only the start: afterwards, the member runs until [Member.Stop].
func Start(ctx context.Context, config Config) (*Member, error) {
	runCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	m := &Member{cancel: cancel, done: make(chan struct{})}
	servingURLs := make(chan []string, 1)
	go func() {
		defer close(m.done)
		defer cancel()
		m.err = runMember(runCtx, config, func(clientURLs []string) {
			select {
			case servingURLs <- clientURLs:
			default: // The member serves again after a restore.
			}
		})
	}()
	select {
	case m.clientURLs = <-servingURLs:
		return m, nil
	case <-m.done:
		return nil, m.err
	case <-ctx.Done():
		return nil, errors.Join(ctx.Err(), m.Stop())
	}
}

// ClientURLs returns the advertised client URLs, with the ports that the member has chosen for port 0.
func (m *Member) ClientURLs() []string { return slices.Clone(m.clientURLs) }

// Done is closed when the member has stopped, by [Member.Stop] or by itself.
func (m *Member) Done() <-chan struct{} { return m.done }

// Stop lets the calls in flight finish, and releases the member's ports and data directory.
// If the member has stopped by itself, Stop returns the reason. It may be called repeatedly.
func (m *Member) Stop() error {
	m.cancel()
	<-m.done
	return m.err
}

// TuneRuntime adapts Go's garbage collector and the C allocator to the member's memory budget,
// and adjusts the memory limit until ctx ends. These settings are process-wide, so call it only
// in a program that runs one member and little else. GOGC and GOMEMLIMIT take precedence.
func TuneRuntime(ctx context.Context, config Config) error {
	memberConfig := config.buildMemberConfig()
	memory, err := memberConfig.DivideMemory()
	if err != nil {
		return err
	}
	member.TuneGarbageCollector(ctx, memory)
	return nil
}
