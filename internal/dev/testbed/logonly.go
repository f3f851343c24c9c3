//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/workload"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/member"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// logOnlyCommand is the first argument of a log-only member, and a logOnlySpec in JSON the second.
	logOnlyCommand = "log-only"
	appendInterval = time.Millisecond
	// logOnlyGCPercent makes collections about as rare as a real member's, although little memory is live.
	logOnlyGCPercent = 800
)

// logOnlySpec describes a member that runs the log protocol, applies nothing,
// and creates its share of the writes and lease renewals by itself.
type logOnlySpec struct {
	Index                                                 int
	PutBudget                                             int
	StoreEndpoint, PeerURL, ControlAddress, DataDirectory string
	// UsesAuthentication sends the commands as one of the users of `tailrace bench enable-auth`.
	UsesAuthentication bool
	// Load is the whole cluster's at 1x.
	Load workload.Config
}

// writeCounts counts the writes of log-only members.
type writeCounts struct{ Appended, Refused int64 }

// injector appends one member's share of the load to the log.
type injector struct {
	load                        workload.Config
	identity                    auth.Identity
	scale                       atomic.Pointer[float64]
	appendedCount, refusedCount atomic.Int64
}

func runLogOnlyMember(ctx context.Context, arguments []string) error {
	var spec logOnlySpec
	if len(arguments) != 1 || json.Unmarshal([]byte(arguments[0]), &spec) != nil {
		return fmt.Errorf("%s expects one argument in JSON, not %q", logOnlyCommand, arguments)
	}
	debug.SetGCPercent(logOnlyGCPercent)
	name := devcluster.FormatMemberName(spec.Index)
	store, err := devcluster.OpenStore(ctx, spec.StoreEndpoint, devcluster.StoreURL, name)
	if err != nil {
		return err
	}
	config := member.DefaultConfig(logOnlyCommand)
	config.Name, config.Zone, config.DataDirectory = name, devcluster.FormatZone(spec.Index), spec.DataDirectory
	config.ListenPeerURL, config.Tuning.PutBudget = spec.PeerURL, spec.PutBudget
	config.API.ListenURLs = []string{"http://127.0.0.1:0"}
	return member.RunLogOnly(ctx, config, store, slog.Default(), func(ctx context.Context, sharedLog *log.Log) error {
		listener, err := net.Listen("tcp", spec.ControlAddress)
		if err != nil {
			return err
		}
		defer listener.Close()
		i := &injector{load: spec.Load}
		if spec.UsesAuthentication {
			i.identity.User = "bench-" + strconv.Itoa(spec.Index)
		}
		i.scale.Store(new(0.0))
		go func() { _ = http.Serve(listener, i) }() // It ends with the listener.
		return i.appendLoad(ctx, sharedLog)
	})
}

// ServeHTTP sets the scale if the request has that parameter, and returns writeCounts.
func (i *injector) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if scale, err := strconv.ParseFloat(request.FormValue("scale"), 64); err == nil {
		i.scale.Store(&scale)
	}
	_ = json.NewEncoder(response).Encode(writeCounts{i.appendedCount.Load(), i.refusedCount.Load()})
}

// appendLoad grants its leases when the scale is first set, and renews them from then on.
func (i *injector) appendLoad(ctx context.Context, sharedLog *log.Log) error {
	for *i.scale.Load() == 0 && ctx.Err() == nil {
		time.Sleep(appendInterval)
	}
	firstLeaseID, leaseCount := 1+rand.Int64N(1<<62), int64(i.load.LeaseCount/memberCount)
	for index := range leaseCount {
		grant := &pb.LeaseGrantRequest{ID: firstLeaseID + index, TTL: int64(i.load.LeaseTTL.Seconds())}
		if _, err := sharedLog.Append(command.Encode(command.Command{Identity: i.identity, LeaseGrant: grant})); err != nil {
			return fmt.Errorf("grant a lease: %w", err)
		}
	}
	source := workload.NewWriteSource(i.load)
	renewalInterval, renewalCount := i.load.LeaseTTL/3/time.Duration(leaseCount), int64(0)
	for writeDue, renewalDue := time.Now(), time.Now(); ctx.Err() == nil; time.Sleep(appendInterval) {
		now, writeRate := time.Now(), *i.scale.Load()*i.load.WriteRate/memberCount
		for ; renewalDue.Before(now); renewalDue, renewalCount = renewalDue.Add(renewalInterval), renewalCount+1 {
			// A renewal that is refused under overload is repeated within the TTL.
			_, _ = sharedLog.Append(command.Encode(command.Command{Identity: i.identity, LeaseRenew: &pb.LeaseKeepAliveRequest{ID: firstLeaseID + renewalCount%leaseCount}}))
		}
		if writeRate == 0 {
			writeDue = now
			continue
		}
		for ; writeDue.Before(now); writeDue = writeDue.Add(time.Duration(rand.ExpFloat64() / writeRate * float64(time.Second))) {
			if _, err := sharedLog.Append(command.Encode(i.drawCommand(source, firstLeaseID+rand.Int64N(leaseCount)))); err == nil {
				i.appendedCount.Add(1)
			} else if errors.Is(err, log.ErrOverloaded) {
				i.refusedCount.Add(1)
			} else {
				return err
			}
		}
		sharedLog.RequestBarrier() // A member with readers always waits for one.
	}
	return ctx.Err()
}

func (i *injector) drawCommand(source *workload.WriteSource, leaseID int64) command.Command {
	drawn := command.Command{Identity: i.identity}
	switch request := source.DrawWrite(leaseID).(type) {
	case *pb.PutRequest:
		drawn.Put = request
	case *pb.TxnRequest:
		drawn.Txn = request
	case *pb.DeleteRangeRequest:
		drawn.DeleteRange = request
	}
	return drawn
}
